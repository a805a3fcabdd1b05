"""An operator who removes, undeletes, releases and keeps films whose swarms have ended."""

import random
import time
from pathlib import Path

from audit.client.library import READ_TIMEOUT_S, poll_source_states, read_file
from audit.client.stored_segments import wait_for_restart
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import RECORDS_FILE_NAME, read_records
from audit.schedule import Phase, list_phases_after_upgrade

# The method and the path below the film's.
COMMANDS = {
    "remove": ("DELETE", ""),
    "undelete": ("POST", "/undelete"),
    "release": ("DELETE", "/keep"),
    "keep": ("PUT", "/keep"),
}
CYCLES = (("remove", "undelete"), ("release", "keep"), ("release", "remove", "undelete"))
# The longest pause after a command is this fraction of its phase, and at least MAX_COMMAND_PAUSE_S.
PAUSE_FRACTION = 1 / 15
MAX_COMMAND_PAUSE_S = 2
# A fault may have destroyed the film.
RECOVERY_TIMEOUT_S = 8
PROBE_TIMEOUT_S = 1


class TrashOperator:
    def __init__(self, fleet: Fleet, services_directory: Path, seed: int) -> None:
        self._fleet = fleet
        self._recorder = fleet.transport.recorder
        self._services_path = services_directory / RECORDS_FILE_NAME
        self._random = random.Random(f"{seed}/trash")

    def run_phases(self, phases: list[Phase]) -> None:
        """After the restart, each film goes through the trash once more and is read."""
        # Catalogue commands are refused during an upgrade.
        for phase in list_phases_after_upgrade(phases):
            self._recorder.sleep_until(phase.start)
            if phase.name == "restart":
                wait_for_restart(self._fleet, phase)
                self._check_all_films(phase.end - READ_TIMEOUT_S - 4)
            while phase.name in ("active", "faults") and self._recorder.get_time() < phase.end - RECOVERY_TIMEOUT_S:
                if film_ids := self._list_films("swarm_ended"):
                    max_pause_s = max(MAX_COMMAND_PAUSE_S, PAUSE_FRACTION * (phase.end - phase.start))
                    self._run_cycle(self._random.choice(film_ids), self._random.choice(CYCLES), phase.end, max_pause_s)
                time.sleep(RETRY_DELAY_S)

    def _list_films(self, record_type: str) -> list[str]:
        return [record["film"] for record in read_records(self._services_path) if record["type"] == record_type]

    def _check_all_films(self, deadline: float) -> None:
        while set(self._list_films("trashed_film")) - set(self._list_films("swarm_ended")):
            if self._recorder.get_time() > deadline - 3 * RECOVERY_TIMEOUT_S:
                break
            time.sleep(RETRY_DELAY_S)
        # No fault has touched the last one.
        for film_id in reversed(self._list_films("swarm_ended")):
            # The first command completes a cycle that a fault has interrupted.
            is_read = self._run_cycle(
                film_id, ("undelete", "release", "keep", "remove", "undelete"), deadline, max_pause_s=0
            )
            self._recorder.write_record("trashed_film_read", film=film_id, is_complete=is_read)

    def _run_cycle(self, film_id: str, commands: tuple[str, ...], deadline: float, max_pause_s: float) -> bool:
        """Return whether the film was then kept and read. Only the final cycle has no pauses."""
        is_final = max_pause_s == 0
        for command in commands:
            self._send_command(film_id, command, deadline)
            self._probe_listing(
                film_id, min(deadline, self._recorder.get_time() + self._random.uniform(0, max_pause_s))
            )
        deadline = min(deadline, self._recorder.get_time() + RECOVERY_TIMEOUT_S * (4 if is_final else 1))
        while self._recorder.get_time() < deadline:
            if poll_source_states(self._fleet, [film_id]) and read_file(self._fleet, film_id):
                return True
        return False

    def _probe_listing(self, film_id: str, deadline: float) -> None:
        while self._recorder.get_time() + RETRY_DELAY_S < deadline:
            url = f"{self._random.choice(self._fleet.host_urls)}/v1/films/{film_id}"
            self._fleet.call_api("GET", url, timeout_s=PROBE_TIMEOUT_S, kind="listing_probe", film=film_id)
            time.sleep(RETRY_DELAY_S)

    def _send_command(self, film_id: str, command: str, deadline: float) -> None:
        method, suffix = COMMANDS[command]
        while self._recorder.get_time() < deadline:
            url = f"{self._random.choice(self._fleet.host_urls)}/v1/films/{film_id}{suffix}"
            if self._fleet.call_api(method, url, kind=command, film=film_id)["status"] not in (0, 503):
                return
            time.sleep(RETRY_DELAY_S)
