"""Child processes that end with an ExitStack or with this process, and their addresses and namespaces."""

import ctypes
import os
import random
import socket
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path


def find_free_port(address: str) -> int:
    with socket.create_server((address, 0)) as probe:
        return int(probe.getsockname()[1])


def find_free_address() -> str:
    """Return "ip:port" on a random loopback address, so that no other program takes the port while it is unbound."""
    address = f"127.254.{random.randrange(255)}.{random.randrange(1, 255)}"
    return f"{address}:{find_free_port(address)}"


def enter_namespace(clone_flag: int, name: str) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(clone_flag) != 0:
        raise OSError(ctypes.get_errno(), f"cannot create a {name} namespace: {os.strerror(ctypes.get_errno())}")


def start_process(stack: ExitStack, command: Sequence[str | Path], log_path: Path) -> subprocess.Popen[bytes]:
    with log_path.open("ab") as log:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    stack.enter_context(process)
    stack.callback(process.kill)
    return process
