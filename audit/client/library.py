"""Records what the fleet says about each film's source, and reads the kept films at the end."""

import random
import time

from audit.client.film import Film
from audit.client.links import OriginalLink
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import SOURCE_CHUNK_SIZE

POLL_INTERVAL_S = 1
RANGE_SIZE = 4 * SOURCE_CHUNK_SIZE
READ_TIMEOUT_S = 15


def poll_source_states(fleet: Fleet, films: list[Film]) -> set[str]:
    """Poll as the operator page does. Return the ids of the films that are reported as kept."""
    kept_film_ids = set()
    for film in films:
        url = f"{random.choice(fleet.host_urls)}/v1/films/{film.id}"
        source = fleet.call_api("GET", url, kind="film_status", film=film.id).get("reply", {}).get("source")
        if source and source["state"] == "kept":
            kept_film_ids.add(film.id)
        fleet.call_api("GET", f"{url}/activity", kind="film_activity", film=film.id)
    time.sleep(POLL_INTERVAL_S)
    return kept_film_ids


def read_whole_file(fleet: Fleet, film: Film) -> None:
    """Read the film's own file through a link, until READ_TIMEOUT_S pass without progress."""
    recorder = fleet.transport.recorder
    link, offset, size = None, 0, 1
    progress_at = recorder.get_time()
    while offset < size and recorder.get_time() < progress_at + READ_TIMEOUT_S:
        if not link:
            url = f"{random.choice(fleet.host_urls)}/v1/viewings"
            body = {"film_id": film.id, "position_s": 0, "original": True}
            if (opening := fleet.call_api("POST", url, body, kind="open_link", film=film.id))["status"] == 200:
                link, size = (
                    OriginalLink(fleet.transport, film, opening, random.Random()),
                    opening["reply"]["size_bytes"],
                )
                continue
        elif link.read_range(offset, min(offset + RANGE_SIZE, size))["status"] == 206:
            offset, progress_at = offset + RANGE_SIZE, recorder.get_time()
            continue
        time.sleep(RETRY_DELAY_S)
    recorder.write_record("file_read", film=film.id, is_complete=offset >= size, offset=offset)
