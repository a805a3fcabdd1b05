"""The whole load of a run."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from audit.client.adaptive_player import SCRIPTED_PLAYER, run_link_player
from audit.client.catalogue import CatalogueEntry
from audit.client.crowd import CrowdMember
from audit.client.devices import DeviceOwners
from audit.client.greedy import run_overload_phases
from audit.client.library import READ_TIMEOUT_S, poll_source_states, read_whole_file
from audit.client.member import Member
from audit.client.operator import Operator, OperatorOptions
from audit.client.positions import read_position, store_positions
from audit.client.site_probes import probe_host
from audit.client.stored_segments import refetch_served_segments, run_archive_reader, wait_for_restart
from audit.client.streams import exceed_stream_limit
from audit.client.trash import TrashOperator
from audit.client.upgrade import run_upgrade_viewer
from audit.client.viewer import Viewer
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import FORMAT_VERSION, RECORDS_FILE_NAME, Json, read_records
from audit.schedule import Phase, list_phases_after_upgrade

SERVICES_TIMEOUT_S = 120
# Each member is revoked about every 6 s.
MEMBER_COUNT = 3
# Each task needs a thread of its own.
MAX_THREAD_COUNT = 10_000


@dataclass(frozen=True)
class LoadOptions:
    services_directory: Path
    viewer_count: int
    crowd_size: int
    # One for each adaptive link that plays at a time.
    players: list[str]
    # The hosts' edge.max_streams_per_member, or 0.
    max_stream_count: int
    operator: OperatorOptions
    seed: int


def wait_for_films(services_directory: Path) -> Json:
    """Return the record of the films that `audit services` has added."""
    path = services_directory / RECORDS_FILE_NAME
    for _ in range(round(SERVICES_TIMEOUT_S / RETRY_DELAY_S)):
        for record in read_records(path) if path.exists() else []:
            if record["type"] == "films":
                return record
        time.sleep(RETRY_DELAY_S)
    raise TimeoutError(f"{path} lists no films after {SERVICES_TIMEOUT_S} s")


def run_load(fleet: Fleet, options: LoadOptions, phases: list[Phase]) -> None:
    """The watched films' popularity follows Zipf's law. The crowd and the greedy member watch the first."""
    recorder, films, seed = fleet.transport.recorder, wait_for_films(options.services_directory), options.seed
    recorder.write_record(
        "client", version=FORMAT_VERSION, phases=phases, seed=seed, max_stream_count=options.max_stream_count
    )
    entries = [CatalogueEntry(fleet, film["film"], rank) for rank, film in enumerate(films["watched"])]
    archived_entry = CatalogueEntry(fleet, films["archived"]["film"], 0)
    weights = [1 / rank for rank in range(1, len(entries) + 1)]
    viewed_entries = entries + random.Random(seed).choices(entries, weights, k=options.viewer_count - len(entries))
    viewers = [Viewer(fleet, entry, f"viewer-{seed}-{index}") for index, entry in enumerate(viewed_entries)]
    crowd = [CrowdMember(fleet, entries[0], f"{seed}/crowd/{index}") for index in range(options.crowd_size)]
    members = [Member(fleet, entries, f"member-{seed}-{index}") for index in range(MEMBER_COUNT)]
    owners, operator = DeviceOwners(fleet, entries[0].id, seed), Operator(fleet, options.operator, seed)
    viewing_phases = [phase for phase in phases if phase.name != "restart"]
    # Earlier releases have no devices, positions or uploads.
    current_phases = list_phases_after_upgrade(viewing_phases)
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as pool:
        tasks = [pool.submit(viewer.run_phases, viewing_phases) for viewer in viewers]
        tasks += [pool.submit(member.run_phases, viewing_phases) for member in crowd]
        tasks += [pool.submit(member.run_phases, viewing_phases) for member in members]
        tasks += [pool.submit(run_upgrade_viewer, fleet, entry, phases) for entry in entries]
        tasks += [pool.submit(probe_host, fleet, url, entries, phases) for url in fleet.host_urls]
        # A stock player may play any rendition, which hides the least on the two least popular films.
        tasks += [
            pool.submit(
                run_link_player,
                fleet,
                entries[index % len(entries) if player == SCRIPTED_PLAYER else -1 - index % 2],
                player,
                f"player-{seed}-{index}",
                viewing_phases,
            )
            for index, player in enumerate(options.players)
        ]
        tasks.append(pool.submit(run_overload_phases, fleet, entries[0], phases, seed))
        tasks.append(pool.submit(run_archive_reader, fleet, archived_entry, phases))
        tasks.append(pool.submit(TrashOperator(fleet, options.services_directory, seed).run_phases, phases))
        if options.max_stream_count:
            tasks.append(
                pool.submit(
                    exceed_stream_limit, fleet, entries[0], options.max_stream_count, f"streamer-{seed}", current_phases
                )
            )
        positions = pool.submit(store_positions, fleet, entries[0].id, f"reader-{seed}", current_phases)
        backed_up_tasks = [
            pool.submit(run, current_phases)
            for run in (owners.run_phases, operator.upload_films, operator.make_backups)
        ]

        def probe_credentials(target: Fleet) -> None:
            for member in positions.result():
                read_position(
                    replace(member, transport=target.transport), random.choice(target.host_urls), entries[0].id
                )
            for device in owners.devices:
                device.send_probe(target, random.choice(target.host_urls))

        def check_after_restart() -> None:
            for task in backed_up_tasks:
                task.result()
            if phases[-1].name == "restart":
                wait_for_restart(fleet, phases[-1])
                reading = pool.submit(operator.read_uploaded_films)
                probe_credentials(fleet)
                operator.restore_backup(probe_credentials)
                reading.result()

        tasks.append(pool.submit(check_after_restart))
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
