"""The host process and its data directory."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path

from audit.host.disk import PrivateDisk
from audit.host.worker_recorder import WorkerRecorder
from audit.records import HOST_LOG_FILE_NAME, Recorder, StoredFile, compute_digest, remove_source_id

# See docs/stored-formats.md.
FILE_HEADER_SIZE = 24
SEGMENT_FILE_PATTERN = "segments/*/*/*/*.seg"
CHUNK_FILE_PATTERN = "source-replicas/*/source*/*/*.seg"
# Relative to the directory of the programs.
SLOW_DISK_LIBRARY = "../lib/playhead/playhead-sim-slow-disk.so"


def describe_stored_file(path: Path, content: bytes) -> StoredFile:
    film, profile, rendition = path.parts[-4:-1]
    return StoredFile(
        film, rendition, int(path.stem), remove_source_id(profile), compute_digest(content[FILE_HEADER_SIZE:])
    )


class HostProcess:
    """Records the saved segments and source chunks before every start, and any exit that stop() did not cause."""

    def __init__(
        self, recorder: Recorder, command: list[str], address: str, data_directory: Path, disk: PrivateDisk | None
    ) -> None:
        self.disk = disk
        self.sync_delay_path = recorder.path.with_name("sync-delay").absolute()
        self._environment = dict(os.environ)
        self.recorder = recorder
        self.address = address
        self.data_directory = data_directory
        self.command = command
        log_path = recorder.path.with_name(HOST_LOG_FILE_NAME)
        self._log = log_path.open("ab")
        self.workers = WorkerRecorder(recorder, log_path)

    def enable_sync_delay(self) -> None:
        """From the next start on, each fsync is delayed by the size of sync_delay_path, in milliseconds."""
        library = (Path(shutil.which(self.command[0]) or "").resolve().parent / SLOW_DISK_LIBRARY).resolve(strict=True)
        self._environment |= {"LD_PRELOAD": str(library), "PLAYHEAD_SIM_SYNC_DELAY_FILE": str(self.sync_delay_path)}

    def start(self) -> None:
        """Return once the host accepts connections, or has exited."""
        self.record_inventory()
        self._child = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *self.command],
            stdin=subprocess.DEVNULL,
            stderr=self._log,
            env=self._environment,
        )
        while self._child.poll() is None:
            with suppress(OSError), closing(HTTPConnection(self.address)) as connection:
                connection.connect()
                return
            time.sleep(0.02)

    def stop(self, signal_number: int = signal.SIGKILL) -> None:
        had_exited = self._child.poll() is not None
        self._child.send_signal(signal_number)
        exit_status = self._child.wait()
        if had_exited or exit_status not in (0, -signal_number):
            self.recorder.write_record("crash", exit_status=exit_status)

    def signal_all_processes(self, signal_number: int) -> None:
        self._child.send_signal(signal_number)
        self.signal_workers(signal_number)

    def signal_workers(self, signal_number: int) -> None:
        for pid in self.workers.worker_pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def record_inventory(self) -> None:
        """The host must not be running."""
        self.workers.write_sample()
        paths = [*self.data_directory.glob(SEGMENT_FILE_PATTERN), *self.data_directory.glob(CHUNK_FILE_PATTERN)]
        self.recorder.write_record("inventory", files=[describe_stored_file(path, path.read_bytes()) for path in paths])
