"""The phases of a run. Every machine derives them from the same arguments, so the machines need no coordination."""

import math
from typing import NamedTuple

# active: viewers seek, scrub and switch. faults: the same, while hosts fail. quiet: no statement changes.
# overload: as active, while one member opens more viewings than the fleet can encode.
# upgrade: as active, while the hosts change from an earlier release to this one, one after another.
# restart: every host is killed and loses its source pieces, and the segments served so far are requested again.
# sites: as active, while one site after another goes silent or loses power, with no other fault.
# retire: as active, while the hosts of one site retire and return with empty disks, with no other fault.
# crashes: as active, with more seek storms, in each of which workers or a host are killed while segments are streamed.
PHASE_NAMES = ("active", "faults", "quiet", "overload", "upgrade", "restart", "sites", "retire", "crashes")
SITE_COUNT = 3
# Above etcd's lease, and as long again for the site's return.
SITE_OUTAGE_S = 20
STORM_INTERVAL_S = 20
CRASH_STORM_INTERVAL_S = 5
FIRST_STORM_DELAY_S = 5
# Counted from the start of the last upgraded host. The schedule must have no fault in this time.
UPGRADE_RECOVERY_TIMEOUT_S = 30


class Phase(NamedTuple):
    name: str
    start: float
    end: float

    def list_storm_times(self) -> list[float]:
        interval_s = CRASH_STORM_INTERVAL_S if self.name == "crashes" else STORM_INTERVAL_S
        offsets = range(FIRST_STORM_DELAY_S, math.floor(self.end - self.start), interval_s)
        return [self.start + offset for offset in offsets]

    def list_site_outages(self, seed: int) -> list[tuple[float, int, str]]:
        """Return the start, the site and the kind of fault of each outage."""
        offsets = range(0, math.floor(self.end - self.start) - SITE_OUTAGE_S, 2 * SITE_OUTAGE_S)
        return [
            (self.start + offset, (seed + number) % SITE_COUNT, ("pause", "kill")[number % 2])
            for number, offset in enumerate(offsets)
        ]


def list_phases_after_upgrade(phases: list[Phase]) -> list[Phase]:
    """Return the phases in which no host runs an earlier release."""
    upgrade_end = max((phase.end for phase in phases if phase.name == "upgrade"), default=0)
    return [phase for phase in phases if phase.start >= upgrade_end]


def parse_phases(text: str, start_time: float) -> list[Phase]:
    """Parse a list of names and durations in seconds, such as "active:30,quiet:60"."""
    phases = []
    for item in text.split(","):
        name, duration_s = item.split(":")
        if name not in PHASE_NAMES:
            raise ValueError(f"the phase name {name!r} is not one of {PHASE_NAMES}")
        phases.append(Phase(name, start_time, start_time + float(duration_s)))
        start_time = phases[-1].end
    return phases
