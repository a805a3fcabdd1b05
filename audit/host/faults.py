"""The faults that a machine can inject into its own host."""

import glob
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import chain
from pathlib import Path

from audit.host.process import (
    CHUNK_FILE_PATTERN,
    FILE_HEADER_SIZE,
    SEGMENT_FILE_PATTERN,
    HostProcess,
    describe_stored_file,
)

# A host has one process fault and one environment fault at a time.
OUTAGE_FAULTS = ("kill", "terminate", "pause", "empty_disk", "old_disk", "power_loss")
PROCESS_FAULTS = (*OUTAGE_FAULTS, "slow_cpu", "retire")
ENVIRONMENT_FAULTS = ("kill_workers", "pause_workers", "damage_files", "full_disk", "slow_disk", "clock_jump")
# These affect every program on the machine. With a PrivateDisk, full_disk does not.
MACHINE_WIDE_FAULTS = ("full_disk", "clock_jump")
# By default only a host with a PrivateDisk gets these.
DISK_FAULTS = ("power_loss", "full_disk", "slow_disk")
SYNC_DELAYS_MS = (300, 2000)
CLOCK_JUMPS_S = (-3600, -90, -5, 5, 90, 3600)
SLOW_PERIOD_S = 0.1
SLOW_RUN_FRACTION = 0.05
DAMAGED_FILE_COUNT = 5
RECENT_FILE_COUNT = 100


def list_default_faults(has_private_disk: bool) -> list[str]:
    omitted_kinds = ("clock_jump",) if has_private_disk else ("clock_jump", *DISK_FAULTS)
    return [kind for kind in PROCESS_FAULTS + ENVIRONMENT_FAULTS if kind not in omitted_kinds]


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


class FaultInjector:
    """Records the start and the end of every fault, and the new digest of every segment or chunk that it damages."""

    def __init__(self, host: HostProcess, generator: random.Random) -> None:
        self._host = host
        self._recorder = host.recorder
        self._random = generator
        self._snapshot_directory = host.data_directory.with_name(f"{host.data_directory.name}.snapshot")
        self._filler_path = host.data_directory.with_name(f"{host.data_directory.name}.filler")
        # One fault's thread must not use the disk while another's replaces or unmounts it.
        self._disk_lock = threading.Lock()

    def inject_fault(self, kind: str, duration_s: float, is_aimed: bool = False) -> None:
        with self.record_fault(kind, is_aimed):
            self._begin_fault(kind)
            (self._limit_cpu if kind == "slow_cpu" else time.sleep)(duration_s)
            self.end_fault(kind)

    @contextmanager
    def record_fault(self, kind: str, is_aimed: bool = False) -> Iterator[None]:
        start = self._recorder.write_record("fault_start", kind=kind, is_aimed=is_aimed)["time"]
        yield
        self._recorder.write_record("fault", kind=kind, is_aimed=is_aimed, start=start)

    def _begin_fault(self, kind: str) -> None:
        match kind:
            case "kill" | "terminate":
                self._host.stop(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            case "power_loss":
                self.cut_power()
            case "empty_disk" | "old_disk":
                self._host.stop()
                with self._disk_lock:
                    self._replace_disk(use_snapshot=kind == "old_disk")
            case "pause":
                self._host.signal_all_processes(signal.SIGSTOP)
            case "kill_workers" | "pause_workers":
                self._host.signal_workers(signal.SIGKILL if kind == "kill_workers" else signal.SIGSTOP)
            case "damage_files":
                with self._disk_lock:
                    self._damage_files()
            case "full_disk":
                with self._disk_lock:
                    self._fill_disk()
            case "slow_disk":
                self._host.sync_delay_path.write_bytes(bytes(self._random.choice(SYNC_DELAYS_MS)))
            case "clock_jump":
                self._set_clock_error(self._random.choice(CLOCK_JUMPS_S))

    def end_fault(self, kind: str) -> None:
        """The host itself must replace killed and paused workers, and damaged files."""
        match kind:
            case "kill" | "terminate" | "empty_disk" | "old_disk" | "power_loss":
                self._host.start()
            case "pause":
                self._host.signal_all_processes(signal.SIGCONT)
            case "full_disk":
                with self._disk_lock:
                    self._remove_filler()
            case "slow_disk":
                self._host.sync_delay_path.unlink()
            case "clock_jump":
                self._set_clock_error(0)

    def cut_power(self) -> None:
        """Kill the host. Only a PrivateDisk loses the writes that have not been synced."""
        self._host.stop()
        if self._host.disk:
            with self._disk_lock:
                self._host.disk.drop_unsynced_writes()

    def take_snapshot(self) -> None:
        """Keep the state for old_disk. Hard links suffice, because the host replaces files by renaming."""
        if not self._snapshot_directory.exists():
            # The running host may delete a file during the copy.
            with suppress(shutil.Error):
                ignore = shutil.ignore_patterns("*.tmp")
                shutil.copytree(self._host.data_directory, self._snapshot_directory, False, ignore, os.link)
            if self._host.disk:
                self._host.disk.sync_writes()

    def _limit_cpu(self, duration_s: float) -> None:
        deadline = self._recorder.get_time() + duration_s
        while self._recorder.get_time() < deadline:
            self._host.signal_all_processes(signal.SIGSTOP)
            time.sleep(SLOW_PERIOD_S * (1 - SLOW_RUN_FRACTION))
            self._host.signal_all_processes(signal.SIGCONT)
            time.sleep(SLOW_PERIOD_S * SLOW_RUN_FRACTION)

    def _replace_disk(self, use_snapshot: bool) -> None:
        self._remove_filler()
        shutil.rmtree(self._host.data_directory)
        self._host.data_directory.mkdir()
        if use_snapshot:
            shutil.copytree(
                self._snapshot_directory, self._host.data_directory, copy_function=os.link, dirs_exist_ok=True
            )
        sync_directory(self._host.data_directory)

    def _remove_filler(self) -> None:
        self._filler_path.unlink(missing_ok=True)
        sync_directory(self._filler_path.parent)

    def _damage_files(self) -> None:
        patterns = (SEGMENT_FILE_PATTERN, CHUNK_FILE_PATTERN, "source/*/*.piece")
        for path in chain.from_iterable(map(self._choose_recent_files, patterns)):
            with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                content = bytearray(file.read())
                if len(content) <= FILE_HEADER_SIZE:
                    continue
                offset = self._random.randrange(FILE_HEADER_SIZE, len(content))
                content[offset] ^= 1
                if path.suffix == ".seg":
                    self._recorder.write_record("damage", file=describe_stored_file(path, bytes(content)))
                os.pwrite(file.fileno(), bytes([content[offset]]), offset)

    def _choose_recent_files(self, pattern: str) -> list[Path]:
        """The newest files are the most likely to be read soon."""
        modification_times = {}
        # Unlike Path.glob(), this skips a directory that the host deletes meanwhile.
        for path in map(Path, glob.glob(f"{glob.escape(str(self._host.data_directory))}/{pattern}")):
            with suppress(FileNotFoundError):
                modification_times[path] = path.stat().st_mtime
        paths = sorted(modification_times, key=modification_times.__getitem__)[-RECENT_FILE_COUNT:]
        return self._random.sample(paths, min(DAMAGED_FILE_COUNT, len(paths)))

    def _fill_disk(self) -> None:
        with self._filler_path.open("wb") as file:
            chunk_size = 1 << 30
            while chunk_size >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, chunk_size)
                except OSError:
                    chunk_size //= 2

    def _set_clock_error(self, error_s: float) -> None:
        self._host.workers.write_sample()
        time.clock_settime(time.CLOCK_REALTIME, self._recorder.get_time() + error_s)
        self._host.workers.write_sample()
