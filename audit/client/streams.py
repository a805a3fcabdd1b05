"""A member who plays more streams than edge.max_streams_per_member."""

from audit.client.catalogue import CatalogueEntry
from audit.client.viewing import Fleet, Viewing
from audit.schedule import Phase

EXCESS_COUNT = 2
# The excess streams begin this long before the others, so that they are the oldest for every host.
HEAD_START_S = 3
HEARTBEAT_INTERVAL_S = 2
# The limit takes effect within about 15 s.
PLAYBACK_S = 20


def exceed_stream_limit(fleet: Fleet, entry: CatalogueEntry, limit: int, name: str, phases: list[Phase]) -> None:
    """In each phase but a quiet one, play until the excess streams have ended or PLAYBACK_S has passed."""
    recorder = fleet.transport.recorder
    for number, phase in enumerate(phases):
        recorder.sleep_until(phase.start)
        if phase.name in ("quiet", "overload") or not (member := fleet.issue_token(f"{name}-{number}")):
            continue
        viewings = start_streams(member, entry, EXCESS_COUNT, phase.end)
        recorder.sleep_until(min(phase.end, recorder.get_time() + HEAD_START_S))
        viewings += start_streams(member, entry, limit, phase.end)
        deadline = min(phase.end, recorder.get_time() + PLAYBACK_S)
        while recorder.get_time() < deadline and len(viewings) > limit:
            recorder.sleep_until(min(deadline, recorder.get_time() + HEARTBEAT_INTERVAL_S))
            for viewing in list(viewings):
                viewing.send_statement()
                if viewing.is_closed:
                    viewing.close()
                    viewings.remove(viewing)
        for viewing in viewings:
            viewing.send_statement()
            viewing.close()


def start_streams(member: Fleet, entry: CatalogueEntry, stream_count: int, deadline: float) -> list[Viewing]:
    """All play from one position, so they share a run."""
    viewings: list[Viewing] = []
    while len(viewings) < stream_count and member.transport.recorder.get_time() < deadline:
        if viewing := entry.open_viewing(member, 0, entry.get_latest_film().stated_renditions[-1]):
            viewing.change_state("playing")
            viewings.append(viewing)
    return viewings
