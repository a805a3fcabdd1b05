"""Counts a host's encoder and remux processes in /proc."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from audit.records import Recorder

SAMPLE_INTERVAL_S = 0.02
MAX_RECORD_INTERVAL_S = 0.25
# A process that has not become a worker by this age is not read again.
MAX_EXEC_DELAY_S = 2


class ProcessStatus(NamedTuple):
    state: str
    parent_pid: int
    # It distinguishes a process from a later one that reuses its pid.
    start_ticks: int


def read_process_status(pid: int) -> ProcessStatus:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return ProcessStatus(fields[0], int(fields[1]), int(fields[19]))


class WorkerRecorder:
    """Records the workers of every process whose stderr is log_path, until they are reaped.

    Paused and exiting workers count, and so do those that outlive their host. Each sample also has the size of the log
    and the error of the system clock, from which the checker corrects the times in the log.
    """

    def __init__(self, recorder: Recorder, log_path: Path) -> None:
        self._recorder = recorder
        self._log_path = log_path
        self._statuses: dict[int, ProcessStatus] = {}
        # When each process of the machine was first listed.
        self._first_times: dict[str, float] = {}
        self._remux_pids: set[int] = set()
        self.worker_pids: list[int] = []

    def record_samples(self, stop: threading.Event) -> None:
        recorded_at = 0.0
        while not stop.wait(SAMPLE_INTERVAL_S):
            previous_pids, self.worker_pids = self.worker_pids, self.list_workers()
            if self.worker_pids != previous_pids or self._recorder.get_time() > recorded_at + MAX_RECORD_INTERVAL_S:
                recorded_at = self.write_sample()

    def write_sample(self) -> float:
        pids = self.worker_pids
        sample = self._recorder.write_record(
            "sample",
            workers=[pid for pid in pids if pid not in self._remux_pids],
            remux_workers=[pid for pid in pids if pid in self._remux_pids],
            log_size=self._log_path.stat().st_size,
            clock_error_s=self._recorder.get_clock_error_s(),
        )
        return float(sample["time"])

    def list_workers(self) -> list[int]:
        """Workers are found first and confirmed afterwards, so all that are returned existed at the same instant."""
        now = self._recorder.get_time()
        self._first_times = {name: self._first_times.get(name, now) for name in os.listdir("/proc") if name.isdigit()}
        for pid in (int(name) for name, time in self._first_times.items() if now < time + MAX_EXEC_DELAY_S):
            with suppress(OSError), open(f"/proc/{pid}/cmdline", "rb", buffering=0) as command_line:
                if (role := command_line.read(4096).split(b"\0")[1:2]) in ([b"encode"], [b"remux"]):
                    status = read_process_status(pid)
                    if self._log_path.samefile(f"/proc/{status.parent_pid}/fd/2"):
                        self._statuses[pid] = status
                        (self._remux_pids.add if role == [b"remux"] else self._remux_pids.discard)(pid)
        self._statuses = {pid: status for pid, status in self._statuses.items() if self._is_present(pid)}
        return sorted(self._statuses)

    def _is_present(self, pid: int) -> bool:
        try:
            status, first_status = read_process_status(pid), self._statuses[pid]
        except OSError:
            return False
        # Only init can reap the zombie of a dead host.
        is_unreaped = status.state not in "ZX" or status.parent_pid == first_status.parent_pid
        return is_unreaped and status.start_ticks == first_status.start_ticks
