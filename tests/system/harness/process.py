"""Child processes and their event logs."""

import json
import os
import secrets
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import psutil

Json = dict[str, Any]
T = TypeVar("T")

DEFAULT_TIMEOUT_S = 60.0


def get_binary(name: str) -> Path:
    return Path(os.environ.get("PLAYHEAD_BIN_DIR", Path(__file__).parents[3] / "build/bin")).absolute() / name


def wait_until(poll: Callable[[], T | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> T:
    """Return the first truthy result of poll, or raise a TimeoutError that names description."""
    deadline = time.monotonic() + timeout_s
    while not (result := poll()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.05)
    return result


def find_free_address() -> str:
    """Return "ip:port" on a random loopback address, so that no parallel test takes the port while it is unbound."""
    with socket.socket() as probe:
        probe.bind((f"127.255.{secrets.randbelow(255)}.{1 + secrets.randbelow(254)}", 0))
        return "{}:{}".format(*probe.getsockname())


def format_options(options: Mapping[str, Any]) -> list[str]:
    """Convert {"rtt_ms": [1, 2], "synthetic": []} to ["--rtt-ms", "1", "2", "--synthetic"]."""
    arguments = []
    for name, value in options.items():
        arguments += ["--" + name.replace("_", "-"), *map(str, value if isinstance(value, list) else [value])]
    return arguments


def run_command(*command: str | Path) -> bytes:
    """Return the standard output of a command that must succeed."""
    return subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=True, timeout=600).stdout


class Process:
    """A restartable child process. The output of all its runs accumulates in log_path."""

    def __init__(self, command: Sequence[str | Path], log_path: Path) -> None:
        self.command = list(command)
        self.log_path = log_path
        self.standard_input = subprocess.DEVNULL
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        assert self._child, f"{self.log_path.stem} was never started"
        return self._child.pid

    def is_running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    def is_ready(self) -> bool:
        return True

    def spawn(self) -> None:
        """Start the process without waiting until it is ready."""
        assert not self.is_running(), f"{self.log_path.stem} is already running"
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self.command], stdin=self.standard_input, stdout=log, stderr=log
            )

    def wait_until_ready(self) -> None:
        wait_until(lambda: not self.is_running() or self.is_ready(), f"{self.log_path.stem} to be ready")
        assert self.is_running(), f"{self.log_path.stem} exited at start-up:\n{self.read_log()[-2000:]}"

    def start(self) -> None:
        self.spawn()
        self.wait_until_ready()

    def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Send signal_number to this process alone, and return its exit status."""
        assert self._child, f"{self.log_path.stem} was never started"
        self._child.send_signal(signal_number)
        return self._child.wait(DEFAULT_TIMEOUT_S)

    def wait_for_exit(self, timeout_s: float = 300) -> int:
        assert self._child, f"{self.log_path.stem} was never started"
        return self._child.wait(timeout_s)

    def kill(self) -> None:
        if self.is_running():
            self.stop(signal.SIGKILL)

    def restart(self) -> None:
        self.stop()
        self.start()

    def pause(self) -> None:
        self._signal_with_children(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal_with_children(signal.SIGCONT)

    def list_children(self) -> list[psutil.Process]:
        return psutil.Process(self.pid).children()

    def count_connections(self) -> int:
        """Return the number of this process's established TCP connections, as the kernel lists them."""
        return sum(entry.status == psutil.CONN_ESTABLISHED for entry in psutil.Process(self.pid).connections("tcp"))

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def list_events(self, name: str, /, **fields: Any) -> list[Json]:
        """Return the logged events of this name that have all the given field values."""
        complete_lines = self.read_log().split("\n")[:-1]
        events = (json.loads(line) for line in complete_lines if line.startswith("{") and name in line)
        return [event for event in events if {"event": name, **fields}.items() <= event.items()]

    def wait_for_event(self, name: str, /, **fields: Any) -> Json:
        """Return the latest matching event, once there is one."""
        return wait_until(lambda: self.list_events(name, **fields), f"{name} {fields} in {self.log_path.name}")[-1]

    def _signal_with_children(self, signal_number: int) -> None:
        os.kill(self.pid, signal_number)
        for child in self.list_children():
            with suppress(psutil.NoSuchProcess):
                child.send_signal(signal_number)
