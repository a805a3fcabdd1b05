"""HTTP requests that are recorded with their replies."""

import json
import threading
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from typing import Any
from urllib.parse import urlsplit

from audit.records import Json, Recorder, compute_digest, compute_payload_digest

# Longer than the 15 s of P7, so that the checker sees a request that is held for too long.
REQUEST_TIMEOUT_S = 30.0
# Below the default of http.idle_timeout_s, so a host has no reason to close a connection that is reused.
MAX_IDLE_S = 30
RECORDED_HEADERS = ("Content-Range", "Retry-After", "Cache-Control", "Server-Timing", "Playhead-Streamed")


def describe_response(response: HTTPResponse, content: bytes) -> Json:
    reply: Json = {
        "status": response.status,
        "headers": {name: response.headers[name] for name in RECORDED_HEADERS if name in response.headers},
    }
    if response.headers.get_content_type() == "application/json":
        with suppress(ValueError):
            return reply | {"reply": json.loads(content)}
    return reply | {"digest": compute_digest(content)}


class Transport(threading.local):
    """Keeps one connection per thread and host. A request that gets no complete reply has status 0."""

    def __init__(self, recorder: Recorder, record_type: str = "request") -> None:
        self.recorder = recorder
        self._record_type = record_type
        # Those of this thread's last reply.
        self.content = b""
        self.headers: dict[str, str] = {}
        self._connections: dict[str, HTTPConnection] = {}
        self._idle_since: dict[str, float] = {}

    def send_request(
        self,
        method: str,
        url: str,
        body: Json | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
        **labels: Any,
    ) -> Json:
        """Return the record of the request, which includes labels."""
        host = urlsplit(url).netloc
        connection = self._connections.setdefault(host, HTTPConnection(host))
        connection.timeout = timeout_s
        if connection.sock and self.recorder.get_time() > self._idle_since[host] + MAX_IDLE_S:
            connection.close()
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        request: Json = {"start": self.recorder.get_time(), "host": host, "method": method, "body": body, **labels}
        if connection.sock:
            request["idle_since"] = self._idle_since[host]
        self.content, self.headers = b"", {}
        try:
            connection.request(
                method, url.partition(host)[2], json.dumps(body).encode() if body else None, headers or {}
            )
            response = connection.getresponse()
            request["answered_at"] = self.recorder.get_time()
            self._read_body(response, request)
            reply = describe_response(response, self.content)
            if labels.get("is_retimed"):
                reply["payload_digest"] = compute_payload_digest(self.content)
        except (OSError, HTTPException) as error:
            connection.close()
            reply = {"status": 0, "failure": type(error).__name__}
            if "answered_at" in request:
                cut = {"status": response.status, "is_streamed": "Playhead-Streamed" in response.headers}
                reply["cut"] = cut | {"size": len(self.content), "digest": compute_digest(self.content)}
        self._idle_since[host] = self.recorder.get_time()
        return self.recorder.write_record(self._record_type, **request, **reply)

    def _read_body(self, response: HTTPResponse, request: Json) -> None:
        """Keep what has arrived before a failure."""
        self.headers, parts, longest_silence_s = dict(response.headers), [], 0.0
        try:
            while part := response.read1():
                parts.append(part)
                previous_time, now = request.get("last_byte_time", request["start"]), self.recorder.get_time()
                if now - previous_time > longest_silence_s:
                    longest_silence_s, request["longest_silence"] = now - previous_time, [previous_time, now]
                request["last_byte_time"] = now
        finally:
            self.content = b"".join(parts)
        if response.length:
            raise IncompleteRead(self.content, response.length)
        response.close()
