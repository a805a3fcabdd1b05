"""The whole load of a run."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.request import urlopen

from audit.client.crowd import CrowdMember
from audit.client.film import Film, list_stated_renditions
from audit.client.library import poll_source_states, read_whole_file
from audit.client.member import Member
from audit.client.transport import REQUEST_TIMEOUT_S
from audit.client.viewer import HEARTBEAT_INTERVAL_S, Viewer
from audit.client.viewing import RETRY_DELAY_S, Fleet, open_viewing
from audit.records import FORMAT_VERSION, Json, SegmentKey, get_segment_key, read_records
from audit.schedule import Phase

# Every host has been killed by this time after the start of the restart phase.
RESTART_DELAY_S = 3
REFETCH_VIEWINGS_PER_FILM = 3
REFETCH_TIMEOUT_S = 15
INDEXING_TIMEOUT_S = 60
# Each member is revoked about every 6 s.
MEMBER_COUNT = 3


def run_load(
    fleet: Fleet, film_ids: list[str], viewer_count: int, crowd_size: int, phases: list[Phase], seed: int
) -> None:
    """film_ids are in order of popularity, which follows Zipf's law. The crowd watches the first."""
    fleet.transport.recorder.write_record("client", version=FORMAT_VERSION, phases=phases, seed=seed)
    films = [fetch_film(fleet, film_id, rank) for rank, film_id in enumerate(film_ids)]
    for film in films:
        fleet.transport.recorder.write_record("timeline", **film.describe_timeline())
    weights = [1 / rank for rank in range(1, len(films) + 1)]
    viewed_films = films + random.Random(seed).choices(films, weights, k=viewer_count - len(films))
    viewers = [Viewer(fleet, film, f"{seed}/{index}") for index, film in enumerate(viewed_films)]
    crowd = [CrowdMember(fleet, films[0], f"{seed}/crowd/{index}") for index in range(crowd_size)]
    viewing_phases = [phase for phase in phases if phase.name != "restart"]
    members = [Member(fleet, films, f"member-{seed}-{index}") for index in range(MEMBER_COUNT)]
    with ThreadPoolExecutor(len(viewers) + crowd_size + MEMBER_COUNT) as pool:
        tasks = [pool.submit(viewer.run_phases, viewing_phases) for viewer in viewers]
        tasks += [pool.submit(member.run_phases, viewing_phases) for member in crowd]
        tasks += [pool.submit(member.run_phases, viewing_phases) for member in members]
        try:
            kept_film_ids: set[str] = set()
            while fleet.transport.recorder.get_time() < viewing_phases[-1].end:
                kept_film_ids |= poll_source_states(fleet, films)
            if phases[-1].name == "restart":
                run_restart_phase(fleet, films, phases[-1])
                read_kept_films(fleet, [film for film in films if film.id in kept_film_ids], phases[-1])
        finally:
            for member in members:
                member.stop_probes()
        for task in tasks:
            task.result()
    fleet.transport.recorder.write_record("finished")


def fetch_film(fleet: Fleet, film_id: str, popularity_rank: int) -> Film:
    for _ in range(round(INDEXING_TIMEOUT_S / RETRY_DELAY_S)):
        record = fleet.call_api("GET", f"{random.choice(fleet.host_urls)}/v1/films/{film_id}", kind="readiness")
        if record.get("reply", {}).get("state") == "ready":
            rendition = list_stated_renditions(record["reply"], popularity_rank)[0]
            if playlist := fetch_media_playlist(fleet, record["reply"], rendition):
                return Film(record["reply"], playlist, popularity_rank)
        time.sleep(RETRY_DELAY_S)
    raise TimeoutError(f"film {film_id} is not ready after {INDEXING_TIMEOUT_S} s: {record}")


def fetch_media_playlist(fleet: Fleet, description: Json, rendition: str) -> str | None:
    """Read the playlist through a viewing at the end of the film. Return None if a request fails."""
    host_url = random.choice(fleet.host_urls)
    playlist = None
    if viewing := open_viewing(fleet, host_url, description["film_id"], description["duration_s"], rendition):
        url = f"{viewing.base_urls[0]}/{rendition}/index.m3u8"
        with suppress(OSError), urlopen(url, timeout=REQUEST_TIMEOUT_S) as response:
            playlist = response.read().decode()
        viewing.close()
    return playlist


def run_restart_phase(fleet: Fleet, films: list[Film], phase: Phase) -> None:
    recorder = fleet.transport.recorder
    recorder.sleep_until(phase.start + RESTART_DELAY_S)
    requests = [record for record in read_records(recorder.path) if record.get("kind") == "segment"]
    served_keys = sorted({get_segment_key(request) for request in requests if request["status"] == 200})
    for host_url in fleet.host_urls:
        while recorder.get_time() < phase.end:
            if fleet.call_api("GET", f"{host_url}/healthz", kind="readiness")["status"] == 200:
                break
            time.sleep(RETRY_DELAY_S)
    with ThreadPoolExecutor(len(films) * REFETCH_VIEWINGS_PER_FILM) as pool:
        tasks = []
        for film in films:
            keys = [key for key in served_keys if key.film == film.id]
            for offset in range(REFETCH_VIEWINGS_PER_FILM):
                tasks.append(pool.submit(refetch_segments, fleet, film, keys[offset::REFETCH_VIEWINGS_PER_FILM], phase))
        unserved_keys = [key for task in tasks for key in task.result()]
    recorder.write_record("refetch", requested_count=len(served_keys), unserved=unserved_keys)


def read_kept_films(fleet: Fleet, films: list[Film], phase: Phase) -> None:
    """Read each film, and wait until all have been repaired or the phase is about to end."""
    deadline = phase.end - REFETCH_TIMEOUT_S
    for film in films:
        read_whole_file(fleet, film, deadline)
    while len(poll_source_states(fleet, films)) < len(films) and fleet.transport.recorder.get_time() < deadline:
        pass


def refetch_segments(fleet: Fleet, film: Film, keys: list[SegmentKey], phase: Phase) -> list[SegmentKey]:
    """Request each of keys until it is served or REFETCH_TIMEOUT_S pass without progress. Return the others."""
    recorder = fleet.transport.recorder
    viewing = None
    progress_at = recorder.get_time()
    while keys and recorder.get_time() < min(phase.end - 1, progress_at + REFETCH_TIMEOUT_S):
        if not viewing:
            # At the end of the film, no request for a lost segment is held.
            viewing = open_viewing(
                fleet, random.choice(fleet.host_urls), film.id, film.duration_s, film.stated_renditions[0]
            )
        elif viewing.needs_statement or recorder.get_time() > viewing.acknowledged_at + HEARTBEAT_INTERVAL_S:
            viewing.send_statement()
        else:
            key = keys.pop(0)
            base_url, generation = random.choice(viewing.base_urls), viewing.playhead["generation"]
            record = viewing.request_segment(base_url, key.rendition, key.segment_index, generation, purpose="refetch")
            if record["status"] == 200:
                progress_at = record["time"]
            else:
                keys.append(key)
                time.sleep(RETRY_DELAY_S / 10)
    return keys
