"""The whole load of a run."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.client.catalogue import CatalogueEntry
from audit.client.crowd import CrowdMember
from audit.client.greedy import run_overload_phases
from audit.client.library import READ_TIMEOUT_S, poll_source_states, read_whole_file
from audit.client.member import Member
from audit.client.stored_segments import refetch_served_segments, run_archive_reader, wait_for_restart
from audit.client.trash import TrashOperator
from audit.client.upgrade import run_upgrade_viewer
from audit.client.viewer import Viewer
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import FORMAT_VERSION, RECORDS_FILE_NAME, Json, read_records
from audit.schedule import Phase, list_phases_after_upgrade

SERVICES_TIMEOUT_S = 120
# Each member is revoked about every 6 s.
MEMBER_COUNT = 3


def wait_for_films(services_directory: Path) -> Json:
    """Return the record of the films that `audit services` has added."""
    path = services_directory / RECORDS_FILE_NAME
    for _ in range(round(SERVICES_TIMEOUT_S / RETRY_DELAY_S)):
        for record in read_records(path) if path.exists() else []:
            if record["type"] == "films":
                return record
        time.sleep(RETRY_DELAY_S)
    raise TimeoutError(f"{path} lists no films after {SERVICES_TIMEOUT_S} s")


def run_load(
    fleet: Fleet, services_directory: Path, viewer_count: int, crowd_size: int, phases: list[Phase], seed: int
) -> None:
    """The watched films' popularity follows Zipf's law. The crowd and the greedy member watch the first."""
    recorder, films = fleet.transport.recorder, wait_for_films(services_directory)
    recorder.write_record("client", version=FORMAT_VERSION, phases=phases, seed=seed)
    entries = [CatalogueEntry(fleet, film["film"], rank) for rank, film in enumerate(films["watched"])]
    archived_entry = CatalogueEntry(fleet, films["archived"]["film"], 0)
    weights = [1 / rank for rank in range(1, len(entries) + 1)]
    viewed_entries = entries + random.Random(seed).choices(entries, weights, k=viewer_count - len(entries))
    viewers = [Viewer(fleet, entry, f"viewer-{seed}-{index}") for index, entry in enumerate(viewed_entries)]
    crowd = [CrowdMember(fleet, entries[0], f"{seed}/crowd/{index}") for index in range(crowd_size)]
    members = [Member(fleet, entries, f"member-{seed}-{index}") for index in range(MEMBER_COUNT)]
    viewing_phases = [phase for phase in phases if phase.name != "restart"]
    with ThreadPoolExecutor(len(viewers) + crowd_size + MEMBER_COUNT + len(entries) + 3) as pool:
        tasks = [pool.submit(viewer.run_phases, viewing_phases) for viewer in viewers]
        tasks += [pool.submit(member.run_phases, viewing_phases) for member in crowd]
        # Earlier releases enforce no revocation.
        tasks += [pool.submit(member.run_phases, list_phases_after_upgrade(viewing_phases)) for member in members]
        tasks += [pool.submit(run_upgrade_viewer, fleet, entry, phases) for entry in entries]
        tasks.append(pool.submit(run_overload_phases, fleet, entries[0], phases, seed))
        tasks.append(pool.submit(run_archive_reader, fleet, archived_entry, phases))
        tasks.append(pool.submit(TrashOperator(fleet, services_directory, seed).run_phases, phases))
        try:
            watch_library(fleet, [*entries, archived_entry], phases)
        finally:
            for member in members:
                member.stop_probes()
        for task in tasks:
            task.result()
    recorder.write_record("finished")


def watch_library(fleet: Fleet, entries: list[CatalogueEntry], phases: list[Phase]) -> None:
    """Poll the films' states. After the restart, request all that was stored, and wait until the films are repaired."""
    recorder, last_phase = fleet.transport.recorder, phases[-1]
    kept_film_ids: set[str] = set()
    while recorder.get_time() < (last_phase.start if last_phase.name == "restart" else last_phase.end):
        kept_film_ids |= poll_source_states(fleet, [entry.id for entry in entries])
    if last_phase.name == "restart":
        wait_for_restart(fleet, last_phase)
        # The last request must end before the hosts do.
        deadline = last_phase.end - READ_TIMEOUT_S - 4
        kept_films = [entry.get_latest_film() for entry in entries if entry.id in kept_film_ids]
        with ThreadPoolExecutor(len(entries)) as pool:
            reads = [pool.submit(read_whole_file, fleet, film, deadline) for film in kept_films]
            refetch_served_segments(fleet, entries, deadline)
            for read in reads:
                read.result()
        while poll_source_states(fleet, sorted(kept_film_ids)) != kept_film_ids and recorder.get_time() < deadline:
            pass
