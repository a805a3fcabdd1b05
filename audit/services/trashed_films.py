"""Adds the films that the client removes, releases and undeletes, and ends each one's swarm once it is kept."""

import json
from collections.abc import Callable
from contextlib import ExitStack, suppress
from http.client import HTTPException
from pathlib import Path
from urllib.request import Request, urlopen

from audit.records import SOURCE_CHUNK_SIZE, Recorder, compute_digest
from audit.services.real_swarm import start_libtorrent, start_real_swarm

BYTES_PER_S = 10_000_000
POLL_INTERVAL_S = 0.5


def list_chunk_digests(directory: Path) -> list[str]:
    """The audio file is appended to the film's file, and the subtitle file is stored by itself."""
    files = [(directory / "film.mkv").read_bytes() + (directory / "film.de.ac3").read_bytes()]
    files.append((directory / "film.en.srt").read_bytes())
    return [
        compute_digest(content[offset : offset + SOURCE_CHUNK_SIZE])
        for content in files
        for offset in range(0, len(content), SOURCE_CHUNK_SIZE)
    ]


def is_kept(host_url: str, token: str, film_id: str) -> bool:
    request = Request(f"{host_url}/v1/films/{film_id}", headers={"Authorization": f"Bearer {token}"})
    with suppress(OSError, HTTPException), urlopen(request, timeout=5) as response:
        return bool((json.load(response).get("source") or {}).get("state") == "kept")
    return False


def supply_film(
    recorder: Recorder,
    directory: Path,
    swarm_address: str,
    period: tuple[float, float],
    add_film: Callable[[bytes], str],
    is_film_kept: Callable[[str], bool],
) -> None:
    """Add the film in directory at the start of period. Its swarm lasts until it is kept, or until the period's end."""
    start, end = period
    with ExitStack() as swarm:
        swarm_directory = recorder.path.parent.absolute() / directory.name
        torrent = start_real_swarm(swarm, directory, swarm_directory, swarm_address, BYTES_PER_S, [start_libtorrent])
        recorder.sleep_until(start)
        film_id = add_film(torrent)
        file_digest = compute_digest((directory / "film.mkv").read_bytes())
        recorder.write_record(
            "trashed_film", film=film_id, file_digest=file_digest, chunk_digests=list_chunk_digests(directory)
        )
        while not is_film_kept(film_id):
            if recorder.get_time() > end:
                return
            recorder.sleep_until(recorder.get_time() + POLL_INTERVAL_S)
    recorder.write_record("swarm_ended", film=film_id)
