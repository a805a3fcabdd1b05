"""Runs of playhead-sim."""

import subprocess
from pathlib import Path

from .process import get_binary


def run_simulator(*arguments: str | Path, exit_codes: tuple[int, ...] = (0,)) -> str:
    """Return the output of a command that must exit with one of exit_codes. A failure lists the violations."""
    command = [get_binary("playhead-sim"), *arguments]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, timeout=600)
    violations = "\n".join(line for line in result.stdout.splitlines() if "violation" in line)
    assert (
        result.returncode in exit_codes
    ), f"playhead-sim {arguments[0]} exited with {result.returncode}:\n{violations}"
    return result.stdout
