"""A member whose access is revoked again and again, and who goes on using everything that was revoked."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

from audit.client.catalogue import CatalogueEntry
from audit.client.links import Access, OriginalLink, PlainLink, StatedViewing
from audit.client.viewer import END_MARGIN_S
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import Json
from audit.schedule import Phase

REVOCATION_DELAY_S = 5
ACCESS_LIFETIME_S = (2, 10)
SEEK_PROBABILITY = 0.25
READ_INTERVAL_S = 0.4
PROBE_INTERVAL_S = 0.1
# How each kind of access is opened, and the ways in which it is revoked.
ACCESS_KINDS: list[tuple[type[Access], Json, str]] = [
    (PlainLink, {"plain": True}, "link"),
    (OriginalLink, {"original": True}, "member"),
    (StatedViewing, {}, "member"),
    (PlainLink, {"plain": True}, "delete"),
    (OriginalLink, {"original": True}, "link"),
    (PlainLink, {"plain": True}, "member"),
    (StatedViewing, {}, "link"),
]


class Member:
    def __init__(self, fleet: Fleet, entries: list[CatalogueEntry], name: str) -> None:
        self._fleet = fleet
        self._entries = entries
        self._name = name
        self._recorder = fleet.transport.recorder
        self._random = random.Random(name)
        # The member's fleet has the token with which the access was opened.
        self._accesses: list[tuple[Fleet, Access]] = []
        self._is_finished = False

    def run_phases(self, phases: list[Phase]) -> None:
        """Open nothing in a quiet phase, and send only probes."""
        kinds = cycle(self._random.sample(ACCESS_KINDS, len(ACCESS_KINDS)))
        with ThreadPoolExecutor() as pool:
            probing = pool.submit(self._send_probes)
            try:
                for phase in phases:
                    self._recorder.sleep_until(phase.start)
                    while phase.name != "quiet" and self._recorder.get_time() < phase.end - 1:
                        self._use_and_revoke(*next(kinds), phase.end, pool)
            except BaseException:
                self.stop_probes()
                raise
            probing.result()

    def stop_probes(self) -> None:
        self._is_finished = True

    def _use_and_revoke(
        self, access_type: type[Access], options: Json, method: str, deadline: float, pool: ThreadPoolExecutor
    ) -> None:
        if not (access := self._open_access(access_type, options)):
            time.sleep(RETRY_DELAY_S)
            return
        revocation_time = min(deadline, self._recorder.get_time() + self._random.uniform(*ACCESS_LIFETIME_S))
        # A read can be held when the revocation arrives.
        revoking = pool.submit(self._revoke_access, access, method, revocation_time)
        while not revoking.done():
            if self._random.random() < SEEK_PROBABILITY:
                access.progress = self._random.uniform(0, 0.9)
            access.read_media()
            time.sleep(READ_INTERVAL_S)
        revoking.result()

    def _open_access(self, access_type: type[Access], options: Json) -> Access | None:
        if not (fleet := self._fleet.issue_token(self._name)):
            return None
        host_url, entry = self._random.choice(fleet.host_urls), self._random.choice(self._entries)
        film = entry.get_latest_film()
        body = {"film_id": film.id, "position_s": film.draw_position_s(self._random, END_MARGIN_S), **options}
        if access_type is not OriginalLink:
            body["rendition"] = self._random.choice(film.stated_renditions)
        kind = "open_link" if options else "open"
        opening = fleet.call_api("POST", f"{host_url}/v1/viewings", body, kind=kind, film=film.id)
        if opening["status"] != 200:
            return None
        access = access_type(
            fleet.transport, entry.fetch_film(opening) or film, opening, random.Random(self._random.random())
        )
        self._accesses.append((fleet, access))
        return access

    def _revoke_access(self, access: Access, method: str, revocation_time: float) -> None:
        """Try each host once. A revocation that a host has accepted without etcd (202) is not repeated."""
        self._recorder.sleep_until(revocation_time)
        viewer = access.opening["reply"]["viewer_key"]
        body = {"member": self._name} if method == "member" else {"link": access.base_url}
        labels = {"revoked_member": self._name} if method == "member" else {"revoked_viewer": viewer}
        for host_url in self._random.sample(self._fleet.host_urls, len(self._fleet.host_urls)):
            if method == "delete":
                record = access.send_request("DELETE", access.base_url, kind="revoke", **labels)
            else:
                record = self._fleet.call_api("POST", f"{host_url}/v1/revocations", body, kind="revoke", **labels)
            if record["status"] in (200, 202):
                access.revoked_at = record["time"]
                return

    def _send_probes(self) -> None:
        """Use earlier tokens and viewings, half of the time one whose revocation has just become binding."""
        generator = random.Random(f"{self._name}/probes")
        while not self._is_finished:
            time.sleep(PROBE_INTERVAL_S)
            deadline = self._recorder.get_time() - REVOCATION_DELAY_S
            revoked = [(fleet, access) for fleet, access in self._accesses if access.revoked_at < deadline]
            if not (candidates := revoked[-1:] if generator.random() < 0.5 else self._accesses):
                continue
            fleet, access = generator.choice(candidates)
            if generator.random() < 0.4:
                fleet.call_api("GET", f"{generator.choice(fleet.host_urls)}/v1/films?limit=1", kind="access_probe")
                continue
            # A request for media would steer a link that is not revoked.
            is_media = access.revoked_at < deadline and generator.random() < 0.5
            playlist = "original.m3u" if isinstance(access, OriginalLink) else "master.m3u8"
            base_url = generator.choice(access.opening["reply"]["base_urls"])
            url = f"{base_url}/{access.get_media_path() if is_media else playlist}"
            access.send_request("GET", url, headers={"Range": "bytes=0-99"}, kind="access_probe", is_media=is_media)
