"""The behaviour of one viewer."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from audit.client.catalogue import CatalogueEntry
from audit.client.probes import REQUEST_VARIANTS, send_probe
from audit.client.viewing import RETRY_DELAY_S, Fleet, Viewing
from audit.records import Json
from audit.schedule import Phase, list_phases_after_upgrade

ACTION_WEIGHTS = {
    "seek": 2.5,
    "approximate_seek": 2.5,
    "switch": 2,
    "scrub": 1,
    "pause": 1,
    "close": 0.7,
    "abandon": 0.1,
}
MEAN_ACTION_INTERVAL_S = 15
HEARTBEAT_INTERVAL_S = 5
HEARTBEAT_ERROR_S = 0.4
REOPEN_TIMEOUT_S = 20
BUFFER_S = 16
SEEK_TOLERANCE_S = 10
# A viewer seeks before its position comes this close to the end of the film.
END_MARGIN_S = 15
POLL_INTERVAL_S = 0.05
PROBE_THREAD_COUNT = 2
MEAN_PROBE_INTERVAL_S = 0.25


class Viewer:
    """Makes statements, fetches segments and sends probes on separate threads, so a held request delays no seek."""

    def __init__(self, fleet: Fleet, entry: CatalogueEntry, name: str) -> None:
        self._fleet = fleet
        self._entry = entry
        self._name = name
        self._member_count = 0
        self._recorder = fleet.transport.recorder
        self._random = random.Random(name)
        self._viewing: Viewing | None = None
        # The viewing and generation of the latest video segment that arrived.
        self._served: tuple[Viewing, int] | None = None
        self._is_finished = False
        self._is_in_crash_phase = False
        self._pool = ThreadPoolExecutor(max_workers=16)

    def run_phases(self, phases: list[Phase]) -> None:
        with self._pool:
            tasks = [self._pool.submit(self._fetch_segments)]
            tasks += [self._pool.submit(self._send_probes, self._random.random()) for _ in range(PROBE_THREAD_COUNT)]
            try:
                for phase in phases:
                    self._recorder.sleep_until(phase.start)
                    self._is_in_crash_phase = phase.name == "crashes"
                    if phase.name == "quiet":
                        self._run_quiet_phase(phase)
                    else:
                        self._run_active_phase(phase, can_issue_tokens=phase in list_phases_after_upgrade(phases))
            finally:
                self._is_finished = True
            if self._viewing:
                self._viewing.close()
            for task in tasks:
                task.result()

    def _run_active_phase(self, phase: Phase, can_issue_tokens: bool) -> None:
        storm_times = phase.list_storm_times()
        while (now := self._recorder.get_time()) < phase.end:
            viewing = self._viewing
            if not viewing:
                self._open_viewing(can_issue_tokens)
            elif viewing.is_closed or now > max(viewing.acknowledged_at, phase.start) + REOPEN_TIMEOUT_S:
                self._perform_action(viewing, "close")
            elif storm_times and now >= storm_times[0]:
                shared_generator = random.Random(round(storm_times.pop(0)))
                self._seek_to(viewing, viewing.film.draw_position_s(shared_generator, 2 * END_MARGIN_S))
            elif viewing.get_position_s() > viewing.film.duration_s - END_MARGIN_S:
                self._perform_action(viewing, "seek")
            elif self._random.random() < POLL_INTERVAL_S / MEAN_ACTION_INTERVAL_S:
                action = self._random.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))[0]
                self._perform_action(viewing, action)
            elif viewing.playhead["state"] == "waiting" and self._served == (viewing, viewing.playhead["generation"]):
                viewing.change_state("playing")
            else:
                self._send_due_heartbeat(viewing)

    def _open_viewing(self, can_issue_tokens: bool) -> None:
        """Each viewing has a member of its own, so an abandoned one does not count in the next one's fair share."""
        self._member_count += 1
        fleet = self._fleet.issue_token(f"{self._name}-{self._member_count}") if can_issue_tokens else self._fleet
        if fleet:
            rendition = self._random.choice(self._entry.get_latest_film().stated_renditions)
            self._viewing = self._entry.open_viewing(fleet, self._draw_position_s(), rendition)

    def _run_quiet_phase(self, phase: Phase) -> None:
        """Make one last change, then only heartbeats. A fifth of the viewers send no heartbeat either."""
        if not (viewing := self._viewing):
            return
        remaining_s = phase.end - phase.start + END_MARGIN_S
        if viewing.get_position_s() > viewing.film.duration_s - remaining_s:
            self._seek_to(viewing, viewing.film.draw_position_s(self._random, remaining_s))
        viewing.change_state("playing")
        if self._random.random() < 0.2:
            self._recorder.sleep_until(phase.end)
        while self._recorder.get_time() < phase.end:
            self._send_due_heartbeat(viewing)

    def _perform_action(self, viewing: Viewing, action: str) -> None:
        match action:
            case "approximate_seek" if viewing.film.seek_points:
                self._seek_to(viewing, viewing.query_seek_point(self._draw_position_s(), SEEK_TOLERANCE_S))
            case "seek" | "approximate_seek":
                self._seek_to(viewing, self._draw_position_s())
            case "scrub":
                for _ in range(self._random.randint(3, 10)):
                    self._seek_to(viewing, self._draw_position_s())
                    time.sleep(self._random.uniform(0.05, 0.3))
            case "switch":
                viewing.start_generation(viewing.get_position_s(), self._random.choice(viewing.film.stated_renditions))
            case "pause":
                viewing.change_state("playing" if viewing.playhead["state"] == "paused" else "paused")
            case "close":
                self._viewing = None
                viewing.close()
            case "abandon":
                self._viewing = None

    def _seek_to(self, viewing: Viewing, position_s: float) -> None:
        """Seek, and immediately ask every host for the previous generation's segment."""
        rendition, generation = viewing.playhead["rendition"], viewing.playhead["generation"]
        index = viewing.film.find_segment_index(viewing.get_position_s())
        viewing.start_generation(position_s, rendition)
        for base_url in viewing.base_urls:
            options = self._random.choice(REQUEST_VARIANTS)
            self._pool.submit(viewing.request_segment, base_url, rendition, index, generation, **options)

    def _draw_position_s(self) -> float:
        return self._entry.get_latest_film().draw_position_s(self._random, 2 * END_MARGIN_S)

    def _send_due_heartbeat(self, viewing: Viewing) -> None:
        if viewing.needs_statement or self._recorder.get_time() > viewing.acknowledged_at + HEARTBEAT_INTERVAL_S:
            viewing.send_statement(self._random.uniform(-HEARTBEAT_ERROR_S, HEARTBEAT_ERROR_S))
        time.sleep(POLL_INTERVAL_S)

    def _fetch_segments(self) -> None:
        while not self._is_finished:
            if viewing := self._viewing:
                self._fetch_generation(viewing)
            else:
                time.sleep(POLL_INTERVAL_S)

    def _fetch_generation(self, viewing: Viewing) -> None:
        playhead = viewing.playhead
        rendition, generation = playhead["rendition"], playhead["generation"]
        target_index = viewing.film.find_segment_index(playhead["position_s"])
        index = viewing.film.find_decoding_start(rendition, target_index)
        while not self._is_finished and self._viewing is viewing and viewing.playhead["generation"] == generation:
            base_url = viewing.base_urls[0]
            if viewing.playhead["state"] != "waiting":
                index = max(index, viewing.film.find_segment_index(viewing.get_position_s()))
            if index > viewing.film.find_segment_index(viewing.get_position_s() + BUFFER_S):
                time.sleep(POLL_INTERVAL_S)
                continue
            is_awaited = index <= target_index and viewing.playhead["state"] == "waiting"
            accepts_stream = self._is_in_crash_phase or random.random() < 0.5
            labels: Json = {"purpose": "playback", "is_awaited": is_awaited, "accepts_stream": accepts_stream}
            record = viewing.request_segment(base_url, rendition, index, generation, **labels)
            if self._is_in_crash_phase and record.get("cut", {}).get("size"):
                viewing.resume_segment(record)
            if record["status"] == 200:
                if index >= target_index:
                    self._served = (viewing, generation)
                    for track in viewing.film.audio_renditions + viewing.film.subtitle_renditions:
                        viewing.request_segment(
                            base_url, track, index, generation, purpose="track", accepts_stream=accepts_stream
                        )
                index += 1
            elif viewing.playhead["generation"] == generation:
                time.sleep(RETRY_DELAY_S)

    def _send_probes(self, seed: float) -> None:
        generator = random.Random(seed)
        while not self._is_finished:
            if viewing := self._viewing:
                send_probe(viewing, generator)
            time.sleep(generator.expovariate(1 / MEAN_PROBE_INTERVAL_S))
