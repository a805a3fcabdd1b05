"""Members who add a player's URL and pair a browser, end one of them, and go on using both."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import count, cycle
from urllib.parse import urlsplit

from audit.client.member import PROBE_INTERVAL_S, REVOCATION_DELAY_S
from audit.client.viewing import RETRY_DELAY_S, Fleet
from audit.records import ORIGINAL_FILE, Json, SpanKey
from audit.schedule import Phase

# Which device is ended, and how.
ENDINGS = [("player", "remove"), ("browser", "remove"), ("player", "member"), ("player", "link")]
DEVICE_LIFETIME_S = 2
RANGE_SIZE = 1000


@dataclass
class Device:
    # It has a paired browser's token, and the labels of either kind.
    fleet: Fleet
    # That of a player's URL.
    path: str | None = None
    # That of the film's file, below a link that the device has opened.
    link_path: str | None = None

    def send_probe(self, fleet: Fleet, host_url: str) -> Json:
        """fleet supplies the transport."""
        fleet = replace(self.fleet, transport=fleet.transport)
        if self.path:
            url = f"{host_url}{self.path}manifest.json"
            return fleet.transport.send_request("GET", url, kind="device_probe", **fleet.token_labels)
        return fleet.call_api("GET", f"{host_url}/v1/films?limit=1", kind="device_probe")

    def read_film(self, host_url: str, film_id: str) -> None:
        """Open a link to the film's own file, or read from the one that the device has."""
        fleet = self.fleet
        labels: Json = fleet.token_labels | {"film": film_id}
        if self.link_path:
            span, headers = SpanKey(film_id, ORIGINAL_FILE, 0, RANGE_SIZE), {"Range": f"bytes=0-{RANGE_SIZE - 1}"}
            fleet.transport.send_request(
                "GET", host_url + self.link_path, None, headers, kind="link_media", span=span, **labels
            )
        elif self.path:
            url = f"{host_url}{self.path}play/{film_id}/original"
            if fleet.transport.send_request("GET", url, kind="device_probe", **labels)["status"] == 302:
                self.link_path = urlsplit(fleet.transport.headers["Location"]).path
        else:
            body = {"film_id": film_id, "original": True}
            opening = fleet.call_api("POST", f"{host_url}/v1/viewings", body, kind="open_link", film=film_id)
            self.link_path = urlsplit(opening["reply"]["file_url"]).path if opening["status"] == 200 else None


class DeviceOwners:
    """Each member has two devices, because a member may remove only a few."""

    def __init__(self, fleet: Fleet, film_id: str, seed: int) -> None:
        self._fleet = fleet
        self._film_id = film_id
        self._name = f"owner-{seed}"
        self._recorder = fleet.transport.recorder
        self._random = random.Random(self._name)
        self.devices: list[Device] = []

    def run_phases(self, phases: list[Phase]) -> None:
        self._recorder.sleep_until(phases[0].start)
        with ThreadPoolExecutor(1) as pool:
            probing = pool.submit(self._send_probes, phases[-1].end)
            for number, (kind, method) in zip(count(), cycle(ENDINGS)):
                if self._recorder.get_time() > phases[-1].end - DEVICE_LIFETIME_S:
                    break
                if member := self._fleet.issue_token(f"{self._name}-{number}"):
                    devices = {"player": self._add_player(member), "browser": self._pair_browser(member)}
                    for device in filter(None, devices.values()):
                        device.read_film(self._draw_host_url(), self._film_id)
                        self.devices.append(device)
                    time.sleep(DEVICE_LIFETIME_S)
                    if ended_device := devices[kind]:
                        self._end_device(member, ended_device, method)
            probing.result()

    def _draw_host_url(self) -> str:
        return self._random.choice(self._fleet.host_urls)

    def _add_player(self, member: Fleet) -> Device | None:
        record = member.call_api("POST", f"{self._draw_host_url()}/v1/me/devices", {"name": "Kodi"}, kind="add_device")
        return (
            Device(label_device(member, record), urlsplit(record["reply"]["url"]).path)
            if record["status"] == 200
            else None
        )

    def _pair_browser(self, member: Fleet) -> Device | None:
        """Each step goes to any host. The code is approved twice, and must work once."""
        transport = member.transport
        pairing = transport.send_request(
            "POST", f"{self._draw_host_url()}/v1/pairings", {"name": "TV"}, kind="begin_pairing"
        )
        if pairing["status"] != 200:
            return None
        code, labels = pairing["reply"]["code"], {"code": pairing["reply"]["code"], "code_start": pairing["start"]}
        approvals = [
            member.call_api(
                "POST", f"{self._draw_host_url()}/v1/pairings/approve", {"code": code}, kind="approve_code", **labels
            )
            for _ in range(2)
        ]
        if not (approval := next((record for record in approvals if record["status"] == 200), None)):
            return None
        url, body = f"{self._draw_host_url()}/v1/pairings/poll", {"secret": pairing["reply"]["secret"]}
        token = transport.send_request("POST", url, body, kind="poll_pairing", **labels).get("reply", {}).get("token")
        return Device(replace(label_device(member, approval), token=token)) if token else None

    def _end_device(self, member: Fleet, device: Device, method: str) -> None:
        device_id, name = device.fleet.token_labels["device"], member.token_labels["member"]
        device_labels = {"revoked_device": device_id, "device_start": device.fleet.token_labels["device_start"]}
        for host_url in self._random.sample(self._fleet.host_urls, len(self._fleet.host_urls)):
            if method == "remove":
                url = f"{host_url}/v1/me/devices/{device_id}"
                record = member.call_api("DELETE", url, kind="revoke", **device_labels)
            else:
                body = {"member": name} if method == "member" else {"link": f"{host_url}{device.path}"}
                labels = {"revoked_member": name} if method == "member" else device_labels
                record = self._fleet.call_api("POST", f"{host_url}/v1/revocations", body, kind="revoke", **labels)
            if record["status"] in (200, 202):
                return
            time.sleep(RETRY_DELAY_S)

    def _send_probes(self, deadline: float) -> None:
        """Half of the probes use the devices of the last few members, whose revocations are just becoming binding."""
        generator = random.Random(f"{self._name}/probes")
        recent_count = 2 * round(REVOCATION_DELAY_S / DEVICE_LIFETIME_S + 2)
        while self._recorder.get_time() < deadline:
            time.sleep(PROBE_INTERVAL_S)
            if devices := self.devices[-recent_count:] if generator.random() < 0.5 else self.devices:
                device, host_url = generator.choice(devices), generator.choice(self._fleet.host_urls)
                if generator.random() < 0.7:
                    device.send_probe(self._fleet, host_url)
                else:
                    device.read_film(host_url, self._film_id)


def label_device(member: Fleet, addition: Json) -> Fleet:
    labels = {"device": addition["reply"]["device_id"], "device_start": addition["start"]}
    return replace(member, token_labels=member.token_labels | labels)
