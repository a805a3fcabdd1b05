"""Members who store their position in a film, and read it back at any host."""

import random
import time

from audit.client.viewing import Fleet
from audit.records import Json
from audit.schedule import Phase

# A member's n-th write stores the position n s, which is far from the watched mark.
WRITE_COUNT = 8
REQUEST_INTERVAL_S = 0.1
TIMEOUT_S = 8


def write_position(member: Fleet, host_url: str, film_id: str, position_s: int, **labels: str) -> Json:
    url, body = f"{host_url}/v1/me/films/{film_id}", {"position_s": position_s}
    return member.call_api("PUT", url, body, timeout_s=TIMEOUT_S, kind="write_position", **labels)


def read_position(member: Fleet, host_url: str, film_id: str) -> Json:
    return member.call_api("GET", f"{host_url}/v1/me/films/{film_id}", timeout_s=TIMEOUT_S, kind="read_position")


def store_positions(fleet: Fleet, film_id: str, name: str, phases: list[Phase]) -> list[Fleet]:
    """After each write, read that member's position and an earlier member's. Return the members."""
    recorder, generator = fleet.transport.recorder, random.Random(name)
    members: list[Fleet] = []
    recorder.sleep_until(phases[0].start)
    while recorder.get_time() < phases[-1].end:
        if not (member := fleet.issue_token(f"{name}-{len(members)}")):
            continue
        members.append(member)
        for position_s in range(1, WRITE_COUNT + 1):
            if recorder.get_time() < phases[-1].end:
                write_position(member, generator.choice(fleet.host_urls), film_id, position_s)
                for reader in (member, generator.choice(members)):
                    read_position(reader, generator.choice(fleet.host_urls), film_id)
                    time.sleep(REQUEST_INTERVAL_S)
    return members
