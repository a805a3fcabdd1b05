"""Takes one host through the phases of a run."""

import json
import random
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

from audit.host.faults import ENVIRONMENT_FAULTS, MACHINE_WIDE_FAULTS, PROCESS_FAULTS, FaultInjector
from audit.host.process import HostProcess
from audit.records import FORMAT_VERSION, Json, read_records
from audit.schedule import SITE_COUNT, SITE_OUTAGE_S, Phase

# From below the failure detector's second to above etcd's lease.
FAULT_DURATIONS_S = (0.2, 0.7, 1.5, 3, 6, 12)
RETIREMENT_POLL_INTERVAL_S = 0.25
# A slow host is detected, and a retiring one is emptied, only after some seconds.
LONG_FAULTS = ("slow_cpu", "retire", "slow_disk", "full_disk")
LONG_DURATIONS_S = (6, 15, 25)
# From a seek storm until its first segments have been streamed.
CRASH_DELAY_S = (0.05, 0.6)
# In the phase "crashes", a film's owner is killed in one of this many storms, for HOST_CRASH_DURATION_S.
HOST_CRASH_INTERVAL = 3
HOST_CRASH_DURATION_S = 1.5


@dataclass(frozen=True)
class SupervisorOptions:
    encoder_budget: int
    idle_delay_s: int
    site: int | None
    fault_kinds: list[str]
    mean_fault_interval_s: float
    token: str
    seed: int
    # With the seed, it determines this host's faults.
    name: str
    # The command that runs until the upgrade, and the share of that phase which precedes this host's turn.
    earlier_command: list[str] | None
    upgrade_offset: float


class PlannedFault(NamedTuple):
    start: float
    end: float
    kind: str
    # If set, the fault is injected only if this host owns the film at this index of the catalogue.
    film_index: int | None


def describe_processor() -> str:
    fields = dict(re.findall(r"^(.+?)\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE))
    extensions = [flag for flag in ("avx2", "avx512f") if flag in fields.get("flags", "").split()]
    return f"{fields.get('model name')}, family {fields.get('cpu family')}, model {fields.get('model')}, {extensions}"


class Supervisor:
    """If it is started again with the same output directory, it records a power loss and resumes the run."""

    def __init__(self, host: HostProcess, options: SupervisorOptions) -> None:
        self._host = host
        self._recorder = host.recorder
        self._options = options
        self._command = host.command
        self._random = random.Random(f"{options.seed}/{options.name}")
        self._injector = FaultInjector(host, random.Random(self._random.random()))

    def run_phases(self, phases: list[Phase], stop: threading.Event) -> None:
        """Return at the end of the last phase, or earlier if stop is set after the last fault."""
        previous_records = read_records(self._recorder.path)
        self._recorder.write_record(
            "host",
            version=FORMAT_VERSION,
            address=self._host.address,
            encoder_budget=self._options.encoder_budget,
            idle_delay_s=self._options.idle_delay_s,
            site=self._options.site,
            processor=describe_processor(),
        )
        self._end_interrupted_faults(previous_records)
        if "slow_disk" in self._options.fault_kinds:
            self._host.enable_sync_delay()
        if self._options.earlier_command and not any(record.get("kind") == "upgrade" for record in previous_records):
            self._host.command = self._options.earlier_command
        self._host.start()
        if previous_records:
            self._recorder.write_record("fault", kind="power_loss", start=previous_records[-1]["time"])
        with ThreadPoolExecutor() as pool:
            sampling = pool.submit(self._host.workers.record_samples, stop)
            try:
                for phase in phases:
                    if phase.name == "faults":
                        self._run_fault_phase(phase, pool)
                    elif phase.name == "crashes":
                        self._run_crash_phase(phase)
                    elif phase.name == "sites":
                        self._run_site_phase(phase)
                    elif phase.name == "retire" and self._options.site == self._options.seed % SITE_COUNT:
                        self._inject_faults([PlannedFault(phase.start, phase.end, "retire", None)])
                    elif phase.name == "upgrade" and self._host.command != self._command:
                        self._upgrade_host(phase)
                    elif phase.name == "restart":
                        self._restart_without_source(phase)
                stop.wait(phases[-1].end - self._recorder.get_time())
            finally:
                stop.set()
                self._host.stop()
            sampling.result()
        self._host.record_inventory()
        self._recorder.write_record("finished")

    def _end_interrupted_faults(self, records: list[Json]) -> None:
        ended_starts = {record["start"] for record in records if record["type"] == "fault"}
        for record in records:
            if record["type"] == "fault_start" and record["time"] not in ended_starts:
                kind = record["kind"]
                if kind in MACHINE_WIDE_FAULTS:
                    self._injector.end_fault(kind)
                self._recorder.write_record("fault", kind=kind, is_aimed=record["is_aimed"], start=record["time"])

    def _run_fault_phase(self, phase: Phase, pool: ThreadPoolExecutor) -> None:
        self._recorder.sleep_until(phase.start)
        self._injector.take_snapshot()
        environment_task = pool.submit(self._inject_faults, self._plan_faults(phase, ENVIRONMENT_FAULTS, []))
        self._inject_faults(self._plan_faults(phase, PROCESS_FAULTS, phase.list_storm_times()))
        environment_task.result()

    def _run_crash_phase(self, phase: Phase) -> None:
        faults = []
        for number, storm_time in enumerate(phase.list_storm_times()):
            start = storm_time + self._random.uniform(*CRASH_DELAY_S)
            if number % HOST_CRASH_INTERVAL == 0:
                faults.append(PlannedFault(start, start + HOST_CRASH_DURATION_S, "kill", number // HOST_CRASH_INTERVAL))
            else:
                faults.append(PlannedFault(start, start + FAULT_DURATIONS_S[0], "kill_workers", None))
        self._inject_faults(faults)

    def _run_site_phase(self, phase: Phase) -> None:
        outages = phase.list_site_outages(self._options.seed)
        self._inject_faults(
            [
                PlannedFault(
                    start, start + SITE_OUTAGE_S, "power_loss" if kind == "kill" and self._host.disk else kind, None
                )
                for start, site, kind in outages
                if site == self._options.site
            ]
        )

    def _plan_faults(self, phase: Phase, group: tuple[str, ...], storm_times: list[float]) -> list[PlannedFault]:
        kinds = [kind for kind in group if kind in self._options.fault_kinds]
        self._random.shuffle(kinds)
        fault_count = round((phase.end - phase.start) / self._options.mean_fault_interval_s)
        targets: list[tuple[float, int | None]] = [
            (self._random.uniform(phase.start, phase.end), None) for _ in range(fault_count)
        ]
        targets += [(time + self._random.uniform(0, 0.8), index) for index, time in enumerate(storm_times)]
        return [
            PlannedFault(
                start,
                min(
                    start + self._random.choice(LONG_DURATIONS_S if kind in LONG_FAULTS else FAULT_DURATIONS_S),
                    phase.end,
                ),
                kind,
                film_index,
            )
            for (start, film_index), kind in zip(targets, cycle(kinds))
        ]

    def _inject_faults(self, faults: list[PlannedFault]) -> None:
        for start, end, kind, film_index in sorted(faults):
            self._recorder.sleep_until(start)
            duration_s = end - self._recorder.get_time()
            if duration_s <= 0 or not (film_index is None or self._is_film_owner(film_index)):
                continue
            if kind == "retire":
                kind, duration_s = "empty_disk" if self._retire_host(end) else "terminate", 0
            self._injector.inject_fault(kind, duration_s, is_aimed=film_index is not None)

    def _retire_host(self, deadline: float) -> bool:
        """Return whether the host can be switched off. Only a restart ends the retirement."""
        with self._injector.record_fault("retire"):
            while self._recorder.get_time() < deadline:
                progress = self._fetch_json(f"/v1/hosts/{self._host.address}/retire", "POST")
                self._recorder.write_record("retirement_progress", reply=progress)
                # The clients probe every host on purpose, so they never stop counting as its viewers.
                counts = [
                    count for name, count in progress.items() if name.endswith("_count") and name != "viewer_count"
                ]
                if counts and not any(counts):
                    self._recorder.write_record("retired")
                    return True
                time.sleep(RETIREMENT_POLL_INTERVAL_S)
        return False

    def _is_film_owner(self, film_index: int) -> bool:
        if not (films := self._fetch_json("/v1/films").get("films")):
            return False
        film_id = films[film_index % len(films)]["film_id"]
        return self._fetch_json(f"/v1/films/{film_id}/activity").get("owner") == self._host.address

    def _fetch_json(self, path: str, method: str = "GET") -> Json:
        try:
            with closing(HTTPConnection(self._host.address, timeout=1)) as connection:
                connection.request(method, path, headers={"Authorization": f"Bearer {self._options.token}"})
                return dict(json.load(connection.getresponse()))
        except (OSError, HTTPException):
            return {}

    def _upgrade_host(self, phase: Phase) -> None:
        self._recorder.sleep_until(phase.start + self._options.upgrade_offset * (phase.end - phase.start))
        with self._injector.record_fault("upgrade"):
            self._host.stop(signal.SIGTERM)
            self._host.command = self._command
            self._host.start()

    def _restart_without_source(self, phase: Phase) -> None:
        self._recorder.sleep_until(phase.start)
        with self._injector.record_fault("fleet_restart"):
            self._injector.cut_power()
            shutil.rmtree(self._host.data_directory / "source", ignore_errors=True)
            self._host.start()
