"""The protocol of one viewing."""

import base64
import random
import re
import time
from dataclasses import dataclass, field, replace
from typing import Any
from urllib.parse import urlencode

from audit.client.film import Film
from audit.client.transport import Transport
from audit.records import INIT_SEGMENT_INDEX, Json, compute_digest

STATEMENT_TIMEOUT_S = 3.0
RETRY_DELAY_S = 0.25
RESUME_TIMEOUT_S = 4
SIGNATURE_LENGTH = 32


def get_profile(opening: Json) -> str:
    """Return the encoder profile that a viewing's id names after its signature. The reply has it nowhere else."""
    claims = base64.urlsafe_b64decode(opening["reply"]["viewing_id"][SIGNATURE_LENGTH:] + "==")
    return str(re.findall(rb"(?:x264|simulated)-[0-9a-f]{16}", claims)[0].decode())


@dataclass(frozen=True)
class Fleet:
    transport: Transport
    host_urls: list[str]
    token: str
    # For the token of a member: its name, and the period in which the token was issued.
    token_labels: Json = field(default_factory=dict)

    def call_api(self, method: str, url: str, body: Json | None = None, **labels: Any) -> Json:
        headers = {"Authorization": f"Bearer {self.token}"}
        return self.transport.send_request(method, url, body, headers, **self.token_labels, **labels)

    def issue_token(self, member: str) -> "Fleet | None":
        """Return this fleet with a new token of member, or None if the request fails."""
        issue = self.call_api(
            "POST", f"{random.choice(self.host_urls)}/v1/tokens", {"member": member}, kind="issue_token"
        )
        if issue["status"] != 200:
            time.sleep(RETRY_DELAY_S)
            return None
        token_labels = {"member": member, "issue_start": issue["start"], "issue_end": issue["time"]}
        return replace(self, token=issue["reply"]["token"], token_labels=token_labels)


class Viewing:
    """One thread makes the statements, and any thread may send other requests."""

    def __init__(self, transport: Transport, opening: Json, film: Film) -> None:
        """opening is the record of a successful POST /v1/viewings."""
        self._transport = transport
        self._labels = {"film": opening["film"], "viewer": opening["reply"]["viewer_key"]}
        self._labels["profile"] = get_profile(opening)
        self._restate_token: str | None = None
        self._changed_at: float = opening["start"]
        self.base_urls: list[str] = opening["reply"]["base_urls"]
        self.acknowledged_at: float = opening["time"]
        self.film = film
        self.needs_statement = False
        self.is_closed = False
        self.sent_statements: list[Json] = []
        # The latest changed statement, without its sequence. It is replaced, never modified.
        self.playhead: Json = {
            "generation": opening["reply"]["generation"],
            "position_s": opening["body"]["position_s"],
            "rendition": opening["body"]["rendition"],
            "state": "waiting",
            "rate": 1,
        }

    def get_position_s(self) -> float:
        elapsed_s = self._transport.recorder.get_time() - self._changed_at
        return float(self.playhead["position_s"] + (elapsed_s if self.playhead["state"] == "playing" else 0))

    def change_state(self, state: str) -> None:
        self._change_playhead(state=state, position_s=self.get_position_s())

    def start_generation(self, position_s: float, rendition: str) -> None:
        generation = self.playhead["generation"] + 1
        self._change_playhead(generation=generation, state="waiting", position_s=position_s, rendition=rendition)

    def send_statement(self, position_error_s: float = 0) -> None:
        """State the clocked position to each host in turn, until one acknowledges it and becomes the preferred one."""
        self.needs_statement = True
        for _ in range(len(self.base_urls)):
            statement = self.playhead | {
                "sequence": len(self.sent_statements) + 1,
                "position_s": max(0, self.get_position_s() + position_error_s),
                "restate_token": self._restate_token,
            }
            self.sent_statements.append(statement)
            url = f"{self.base_urls[0]}/playhead"
            record = self.send_request("PUT", url, body=statement, timeout_s=STATEMENT_TIMEOUT_S, kind="statement")
            if record["status"] == 200:
                self.acknowledged_at = record["time"]
                self.needs_statement = "restate_token" in record["reply"]
                return
            self.base_urls = self.base_urls[1:] + self.base_urls[:1]
        time.sleep(RETRY_DELAY_S)

    def request_segment(
        self, base_url: str, rendition: str, index: int, generation: int, method: str = "GET", **options: Any
    ) -> Json:
        url = f"{base_url}/{rendition}/{index}.m4s?generation={generation}"
        url += "&stream=true" if options.get("accepts_stream") else ""
        return self.send_request(
            method, url, kind="segment", rendition=rendition, index=index, generation=generation, **options
        )

    def resume_segment(self, cut_request: Json) -> None:
        """Request the rest of this thread's last reply, which was cut. Record the digest of both parts together."""
        prefix, labels = self._transport.content, {name: cut_request[name] for name in ("rendition", "index")}
        recorder, generation = self._transport.recorder, cut_request["generation"]
        while (
            self.playhead["generation"] == generation and recorder.get_time() < cut_request["time"] + RESUME_TIMEOUT_S
        ):
            url = f"{random.choice(self.base_urls)}/{labels['rendition']}/{labels['index']}.m4s?generation={generation}"
            record = self.send_request("GET", url, headers={"Range": f"bytes={len(prefix)}-"}, kind="resume", **labels)
            # 416 says that the prefix is the whole segment.
            if record["status"] in (206, 416):
                content = prefix + (self._transport.content if record["status"] == 206 else b"")
                recorder.write_record("resumed_segment", digest=compute_digest(content), **labels, **self._labels)
                return
            time.sleep(RETRY_DELAY_S)

    def query_seek_point(self, position_s: float, tolerance_s: float) -> float:
        """Return position_s if the query fails."""
        query = {
            "rendition": self.playhead["rendition"],
            "position_s": round(position_s, 3),
            "min_s": round(max(0, position_s - tolerance_s), 3),
            "max_s": round(position_s + tolerance_s, 3),
        }
        url = f"{self.base_urls[0]}/seek-point?{urlencode(query)}"
        record = self.send_request("GET", url, timeout_s=STATEMENT_TIMEOUT_S, kind="seek_point", query=query)
        return float(record["reply"]["position_s"]) if record["status"] == 200 else position_s

    def probe_rendition(self, base_url: str, rendition: str) -> None:
        self.send_request("GET", f"{base_url}/master.m3u8", kind="playlist")
        self.send_request("GET", f"{base_url}/{rendition}/index.m3u8", kind="playlist")
        url = f"{base_url}/{rendition}/init.mp4"
        self.send_request("GET", url, kind="init", rendition=rendition, index=INIT_SEGMENT_INDEX)

    def close(self) -> None:
        for base_url in self.base_urls:
            if self.send_request("DELETE", base_url, timeout_s=STATEMENT_TIMEOUT_S, kind="close")["status"] == 200:
                return

    def send_request(self, method: str, url: str, **options: Any) -> Json:
        record = self._transport.send_request(method, url, **options, **self._labels)
        self.is_closed |= record["status"] == 410
        if restate_token := record.get("reply", {}).get("restate_token"):
            self._restate_token = restate_token
            self.needs_statement = True
        return record

    def _change_playhead(self, **changes: Any) -> None:
        self.playhead, self._changed_at = self.playhead | changes, self._transport.recorder.get_time()
        self.send_statement()
