"""Records what the fleet says about each film's source, and reads the kept films at the end."""

import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from audit.client.film import Film
from audit.client.links import OriginalLink
from audit.client.viewing import RETRY_DELAY_S, Fleet

POLL_INTERVAL_S = 1
# Above the 15 s of P7.
READ_TIMEOUT_S = 16
# A link is paced at a multiple of the film's bitrate, so a file is read through many links, in ranges of this duration.
LINK_COUNT = 24
RANGE_DURATION_S = 10


def poll_source_states(fleet: Fleet, film_ids: list[str]) -> set[str]:
    """Poll as the operator page does. Return the ids of the films that are reported as kept."""
    kept_film_ids = set()
    for film_id in film_ids:
        url = f"{random.choice(fleet.host_urls)}/v1/films/{film_id}"
        source = fleet.call_api("GET", url, kind="film_status", film=film_id).get("reply", {}).get("source")
        if source and source.get("state") == "kept":
            kept_film_ids.add(film_id)
        fleet.call_api("GET", f"{url}/activity", kind="film_activity", film=film_id)
    time.sleep(POLL_INTERVAL_S)
    return kept_film_ids


def read_file(fleet: Fleet, film_id: str) -> bool:
    """Read a short film's own file in one request, and return whether it arrived."""
    url = f"{random.choice(fleet.host_urls)}/v1/viewings"
    opening = fleet.call_api("POST", url, {"film_id": film_id, "original": True}, kind="open_link", film=film_id)
    if opening["status"] != 200:
        return False
    file_url = opening["reply"]["file_url"]
    return bool(
        fleet.transport.send_request("GET", file_url, timeout_s=READ_TIMEOUT_S, kind="file", film=film_id)["status"]
        == 200
    )


def read_whole_file(fleet: Fleet, film: Film, deadline: float) -> None:
    """Read the film's own file, and record whether all of it arrived."""
    with ThreadPoolExecutor(LINK_COUNT) as pool:
        is_complete = all(list(pool.map(lambda index: read_share(fleet, film, index, deadline), range(LINK_COUNT))))
    fleet.transport.recorder.write_record("file_read", film=film.id, is_complete=is_complete)


def read_share(fleet: Fleet, film: Film, share_index: int, deadline: float) -> bool:
    """Return whether the share was read before deadline, and without READ_TIMEOUT_S in which nothing arrived."""
    recorder = fleet.transport.recorder
    link, offset, end, range_size = None, 0, 1, 0
    progress_at = recorder.get_time()
    while offset < end and recorder.get_time() < min(deadline, progress_at + READ_TIMEOUT_S):
        if not link:
            # The links of one member would exceed the limit of streams.
            if not (member := fleet.issue_token(f"reader-{film.id}-{share_index}")):
                continue
            url = f"{random.choice(fleet.host_urls)}/v1/viewings"
            body = {"film_id": film.id, "position_s": 0, "original": True}
            if (opening := member.call_api("POST", url, body, kind="open_link", film=film.id))["status"] == 200:
                link, size = (
                    OriginalLink(fleet.transport, film, opening, random.Random()),
                    opening["reply"]["size_bytes"],
                )
                offset, end = size * share_index // LINK_COUNT, size * (share_index + 1) // LINK_COUNT
                range_size = math.ceil(size * RANGE_DURATION_S / film.duration_s)
                continue
        elif link.read_range(offset, min(offset + range_size, end), timeout_s=READ_TIMEOUT_S)["status"] == 206:
            offset, progress_at = offset + range_size, recorder.get_time()
            continue
        time.sleep(RETRY_DELAY_S)
    return offset >= end
