"""Records what the fleet says about each film's source, and reads the kept films at the end."""

import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from audit.client.film import Film
from audit.client.links import OriginalLink
from audit.client.viewing import RETRY_DELAY_S, Fleet

POLL_INTERVAL_S = 1
READ_TIMEOUT_S = 15
# A link is paced at a multiple of the film's bitrate, so a file is read through many links, in ranges of this duration.
LINK_COUNT = 24
RANGE_DURATION_S = 10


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


def read_whole_file(fleet: Fleet, film: Film, deadline: float) -> None:
    """Read the film's own file, and record the outcome of each share."""
    with ThreadPoolExecutor(LINK_COUNT) as pool:
        outcomes = set(pool.map(lambda index: read_share(fleet, film, index, deadline), range(LINK_COUNT)))
    recorder = fleet.transport.recorder
    recorder.write_record(
        "file_read", film=film.id, is_complete=outcomes == {"complete"}, is_stalled="stalled" in outcomes
    )


def read_share(fleet: Fleet, film: Film, share_index: int, deadline: float) -> str:
    """Return "complete", "stalled" after READ_TIMEOUT_S without progress, or "unfinished" at deadline."""
    recorder = fleet.transport.recorder
    link, offset, end, range_size = None, 0, 1, 0
    progress_at = recorder.get_time()
    while offset < end and recorder.get_time() < min(deadline, progress_at + READ_TIMEOUT_S):
        if not link:
            url = f"{random.choice(fleet.host_urls)}/v1/viewings"
            body = {"film_id": film.id, "position_s": 0, "original": True}
            if (opening := fleet.call_api("POST", url, body, kind="open_link", film=film.id))["status"] == 200:
                link, size = (
                    OriginalLink(fleet.transport, film, opening, random.Random()),
                    opening["reply"]["size_bytes"],
                )
                offset, end = size * share_index // LINK_COUNT, size * (share_index + 1) // LINK_COUNT
                range_size = math.ceil(size * RANGE_DURATION_S / film.duration_s)
                continue
        elif link.read_range(offset, min(offset + range_size, end))["status"] == 206:
            offset, progress_at = offset + range_size, recorder.get_time()
            continue
        time.sleep(RETRY_DELAY_S)
    if offset >= end:
        return "complete"
    return "stalled" if recorder.get_time() >= progress_at + READ_TIMEOUT_S else "unfinished"
