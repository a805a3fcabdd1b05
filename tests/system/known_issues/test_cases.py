"""Runs the scripts that cases.tsv lists, each of which shows one of the README's known issues.

A script exits with 1 while its issue shows, with 0 if the promise holds and with 2 if its set-up fails. With --control
it leaves out the trigger.
"""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

CASES_DIRECTORY = Path(__file__).with_name("cases")
BIN_DIRECTORY = Path(os.environ.get("PLAYHEAD_BIN_DIR", "build/bin")).resolve()
TIMEOUT_S = 600
# The namespaces end with the script, and so do its processes and mounts.
ISOLATION = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
ENABLE_LOOPBACK = ["sh", "-c", 'ip link set lo up || exit 2; "$@"; exit $?', "-"]


class BrokenPromiseError(Exception):
    """The script completed its set-up and observed the issue."""


def read_cases():
    with Path(__file__).with_name("cases.tsv").open() as table:
        for row in csv.DictReader(table, delimiter="\t", quoting=csv.QUOTE_NONE):
            is_strict = row["failure"] == "deterministic"
            mark = pytest.mark.xfail(reason=row["issue"], raises=BrokenPromiseError, strict=is_strict)
            yield pytest.param(row["command"], marks=mark)


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces and mounts need root")
@pytest.mark.parametrize("command", read_cases())
def test_promise_holds(command):
    script, *arguments = command.split()
    with tempfile.TemporaryDirectory() as directory:
        result = subprocess.run(
            [*ISOLATION, *ENABLE_LOOPBACK, sys.executable, "-B", CASES_DIRECTORY / script, *arguments],
            env=os.environ | {"PLAYHEAD_BIN_DIR": str(BIN_DIRECTORY), "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            timeout=TIMEOUT_S,
        )
    # An uncaught exception and a failed unshare exit with 1 too, but print no verdict.
    if result.returncode == 1 and "expected" in result.stdout:
        raise BrokenPromiseError(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
