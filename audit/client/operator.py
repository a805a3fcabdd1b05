"""An operator who uploads films and makes backups during the faults, and then restores the last one into a new host."""

import json
import os
import random
import struct
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from pathlib import Path

from audit.client.library import READ_TIMEOUT_S, read_file
from audit.client.transport import Transport
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import SOURCE_CHUNK_SIZE, Json, compute_digest
from audit.schedule import Phase
from audit.services.processes import find_free_address, start_process

UPLOAD_INTERVAL_S = 15
BACKUP_INTERVAL_S = 15
# Of an EBML Void element at the film's end, which makes each upload another film of several chunks.
PADDING_SIZE = 3_000_000
COMMAND_TIMEOUT_S = 60
MAX_ERROR_SIZE = 20_000


@dataclass(frozen=True)
class OperatorOptions:
    bin_directory: Path
    secret_path: Path
    # A short Matroska file.
    uploaded_film: Path


def read_file_with_retries(fleet: Fleet, film_id: str) -> bool:
    """A restored film is refused until it has moved to the new host's encoder profile."""
    deadline = fleet.transport.recorder.get_time() + READ_TIMEOUT_S
    while not (is_complete := read_file(fleet, film_id)) and fleet.transport.recorder.get_time() < deadline:
        time.sleep(RETRY_DELAY_S)
    return is_complete


class Operator:
    def __init__(self, fleet: Fleet, options: OperatorOptions, seed: int) -> None:
        self._fleet = fleet
        self._options = options
        self._recorder = fleet.transport.recorder
        self._directory = self._recorder.path.parent.absolute()
        self._seed = seed
        self._uploaded_ids: list[str] = []

    def upload_films(self, phases: list[Phase]) -> None:
        """Repeat each upload until it has succeeded twice. The second must find the same film."""
        self._recorder.sleep_until(phases[0].start)
        for number in count():
            padding = random.Random(f"{self._seed}/{number}").randbytes(PADDING_SIZE)
            content = (
                self._options.uploaded_film.read_bytes() + b"\xec\x01" + struct.pack(">Q", len(padding))[1:] + padding
            )
            (path := self._directory / f"upload-{number}.mkv").write_bytes(content)
            offsets = range(0, len(content), SOURCE_CHUNK_SIZE)
            chunk_digests = [compute_digest(content[offset : offset + SOURCE_CHUNK_SIZE]) for offset in offsets]
            results = [self._repeat_command("add", path) for _ in range(2)]
            film_id = results[0]["output"].strip()
            digests = {"file_digest": compute_digest(content), "chunk_digests": chunk_digests}
            self._recorder.write_record("uploaded_film", film=film_id, commands=results, **digests)
            self._uploaded_ids.append(film_id)
            path.unlink()
            if (next_time := self._recorder.get_time() + UPLOAD_INTERVAL_S) > phases[-1].end:
                return
            self._recorder.sleep_until(next_time)

    def make_backups(self, phases: list[Phase]) -> None:
        self._recorder.sleep_until(phases[0].start)
        while (next_time := self._recorder.get_time() + BACKUP_INTERVAL_S) < phases[-1].end:
            self._recorder.sleep_until(next_time)
            self._make_backup()

    def read_uploaded_films(self) -> None:
        """A read of a film that faults have destroyed ends with its timeout, so all run at once."""
        with ThreadPoolExecutor(len(self._uploaded_ids)) as pool:
            list(pool.map(self._read_uploaded_film, self._uploaded_ids))

    def restore_backup(self, probe_credentials: Callable[[Fleet], None]) -> None:
        """Requests to the new host are recorded as "restored_request"."""
        backup, address = self._make_backup(), find_free_address()
        command: list[str | Path] = [self._options.bin_directory / "playhead", "serve", "--listen", address]
        command += ["--data-dir", self._directory / "restored", "--secret-file", self._options.secret_path]
        command += ["--loopback-only", "--set", "encoder.backend=simulated"]
        fleet = replace(
            self._fleet, transport=Transport(self._recorder, "restored_request"), host_urls=[f"http://{address}"]
        )
        with ExitStack() as stack:
            host = start_process(stack, command, self._directory / "restored.log")
            while (
                host.poll() is None
                and fleet.call_api("GET", f"http://{address}/healthz", kind="readiness")["status"] != 200
            ):
                time.sleep(RETRY_DELAY_S)
            result = self._run_command(fleet, "restore", self._directory / "backup")
            with ThreadPoolExecutor() as pool:
                list(pool.map(partial(read_file_with_retries, fleet), backup["films"]))
            probe_credentials(fleet)
        self._recorder.write_record("restore", backup=backup, **result)

    def _read_uploaded_film(self, film_id: str) -> None:
        is_complete = read_file_with_retries(self._fleet, film_id)
        self._recorder.write_record("uploaded_film_read", film=film_id, is_complete=is_complete)

    def _make_backup(self) -> Json:
        """Record the digests of each film's files, as its manifest names them."""
        directory = self._directory / "backup"
        result = self._run_command(self._fleet, "backup", directory)
        films = {}
        for path in directory.glob("manifests/*.json"):
            film_directory = directory / "films" / Path(json.loads(path.read_text())["directory"]).name
            films[path.stem] = [
                compute_digest(file.read_bytes()) for file in film_directory.rglob("*") if file.is_file()
            ]
        return self._recorder.write_record("backup", films=films, **result)

    def _repeat_command(self, *arguments: str | Path) -> Json:
        failures = []
        while (result := self._run_command(self._fleet, *arguments))["exit_code"] != 0:
            failures.append(result)
            if result["end"] > failures[0]["start"] + 2 * COMMAND_TIMEOUT_S:
                raise TimeoutError(f"playhead {arguments} keeps failing, at first with {failures[:3]}")
            time.sleep(1)
        return result | {"failures": failures}

    def _run_command(self, fleet: Fleet, *arguments: str | Path) -> Json:
        """A command that is interrupted after COMMAND_TIMEOUT_S has the exit code 124."""
        command = ["timeout", str(COMMAND_TIMEOUT_S), self._options.bin_directory / "playhead", *arguments]
        command += ["--server", random.choice(fleet.host_urls)]
        environment = os.environ | {"XDG_CACHE_HOME": str(self._directory / "cache")}
        start = self._recorder.get_time()
        result = subprocess.run(list(map(str, command)), capture_output=True, text=True, env=environment, check=False)
        outcome = {"exit_code": result.returncode, "output": result.stdout, "errors": result.stderr[-MAX_ERROR_SIZE:]}
        return {"start": start, "end": self._recorder.get_time(), **outcome}
