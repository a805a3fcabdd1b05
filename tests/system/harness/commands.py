"""The `playhead` commands, unaffected by PLAYHEAD_* variables in the environment."""

import os
import subprocess
from pathlib import Path

from .host import Host
from .process import get_binary

CommandResult = subprocess.CompletedProcess[str]


def run_playhead(*arguments: str | Path, **variables: str) -> CommandResult:
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PLAYHEAD_")} | variables
    command = [get_binary("playhead"), *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)


def run_on_host(host: Host, *arguments: str | Path, role: str = "admin") -> CommandResult:
    return run_playhead(*arguments, "--server", host.url, PLAYHEAD_TOKEN=host.make_token(role))


def get_output(result: CommandResult) -> str:
    """Return the standard output of a command that must have succeeded."""
    assert result.returncode == 0, result.stderr
    return result.stdout
