"""While a site is silent, every other host must serve kept films and store positions."""

import random
import time
from itertools import count
from urllib.parse import urlsplit

from audit.client.catalogue import CatalogueEntry
from audit.client.links import OriginalLink
from audit.client.positions import read_position, write_position
from audit.client.viewing import Fleet
from audit.schedule import Phase

PROBE_INTERVAL_S = 1
RANGE_SIZE = 1000


def probe_host(fleet: Fleet, host_url: str, entries: list[CatalogueEntry], phases: list[Phase]) -> None:
    """Use only this host, with a new member and a new link each time."""
    recorder, generator, numbers = fleet.transport.recorder, random.Random(host_url), count()
    host_fleet = Fleet(fleet.transport, [host_url], fleet.token)
    other_urls = [url for url in fleet.host_urls if url != host_url]
    for phase in (phase for phase in phases if phase.name == "sites"):
        recorder.sleep_until(phase.start)
        while recorder.get_time() < phase.end:
            time.sleep(PROBE_INTERVAL_S)
            if not (member := host_fleet.issue_token(f"prober-{generator.getrandbits(32)}-{next(numbers)}")):
                continue
            write_position(member, host_url, entries[0].id, 1, purpose="site_probe")
            read_position(member, host_url, entries[0].id)
            film = generator.choice(entries).get_latest_film()
            url, body = f"{host_url}/v1/viewings", {"film_id": film.id, "position_s": 0, "original": True}
            opening = member.call_api("POST", url, body, kind="open_link", film=film.id, purpose="site_probe")
            if opening["status"] == 200:
                begin = generator.randrange(opening["reply"]["size_bytes"] - RANGE_SIZE)
                link = OriginalLink(fleet.transport, film, opening, generator)
                link.read_range(begin, begin + RANGE_SIZE, host_url, purpose="site_probe")
                # As a player whose pathway is another host's, and which polls this one.
                pathway_hosts = [urlsplit(url).netloc for url in (generator.choice(other_urls), host_url)]
                url = f"{host_url}{urlsplit(link.base_url).path}/steering.json?hosts={','.join(pathway_hosts)}"
                link.send_request("GET", url, kind="steering", purpose="site_probe", pathway_hosts=pathway_hosts)
