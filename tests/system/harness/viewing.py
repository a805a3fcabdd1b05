"""The client side of a viewing."""

from collections.abc import Callable
from typing import Any

import requests

from .http import REQUEST_TIMEOUT_S, get_error_code, send_request
from .process import DEFAULT_TIMEOUT_S, Json, wait_until

STATEMENT_TIMEOUT_S = 3.0


class Viewing:
    """An open viewing. It sends no heartbeat by itself, so it expires 60 s after its last statement.

    The methods that return a Response send one request. The others retry refusals and fail over, as a player does.
    """

    def __init__(self, opened: Json, position_s: float, rendition: str) -> None:
        self.viewing_id: str = opened["viewing_id"]
        self.viewer_key: str = opened["viewer_key"]
        self.base_urls: list[str] = opened["base_urls"]
        self.base_url = self.base_urls[0]
        self.restate_token: str | None = None
        self.statement: Json = {
            "generation": opened["generation"],
            "sequence": 0,
            "position_s": position_s,
            "state": "waiting",
            "rate": 1,
            "rendition": rendition,
        }

    @property
    def generation(self) -> int:
        return int(self.statement["generation"])

    def put_statement(self, statement: Json, base_url: str | None = None) -> requests.Response:
        url = f"{base_url or self.base_url}/playhead"
        return self._record_restate_token(send_request("PUT", url, STATEMENT_TIMEOUT_S, json=statement))

    def request_path(self, path: str, base_url: str | None = None, **options: Any) -> requests.Response:
        return self._record_restate_token(send_request("GET", f"{base_url or self.base_url}/{path}", **options))

    def request_segment(
        self, index: int, rendition: str | None = None, generation: int | None = None, **options: Any
    ) -> requests.Response:
        """rendition and generation default to those of the latest statement. options go to request_path."""
        query = {"generation": self.generation if generation is None else generation}
        return self.request_path(f"{rendition or self.statement['rendition']}/{index}.m4s", params=query, **options)

    def send_statement(self, **changes: Any) -> None:
        """Send the latest statement with changes and the next sequence, until a host acknowledges it."""
        self.statement |= changes
        self._retry_request(self._put_next_statement, "a statement to be acknowledged", DEFAULT_TIMEOUT_S)
        self.statement.pop("needed_from_s", None)

    def seek(self, position_s: float) -> None:
        self.send_statement(generation=self.generation + 1, position_s=position_s, state="waiting")

    def switch_rendition(self, rendition: str, **changes: Any) -> None:
        self.send_statement(generation=self.generation + 1, rendition=rendition, **changes)

    def fetch_segment(self, index: int, rendition: str | None = None, timeout_s: float = DEFAULT_TIMEOUT_S) -> bytes:
        def request_and_restate() -> requests.Response:
            response = self.request_segment(index, rendition)
            if get_error_code(response) == "restate_required":
                self._put_next_statement()
            return response

        return self._retry_request(request_and_restate, f"segment {index}", timeout_s).content

    def close(self) -> None:
        self._retry_request(lambda: send_request("DELETE", self.base_url), "the viewing to close", REQUEST_TIMEOUT_S)

    def _put_next_statement(self) -> requests.Response:
        self.statement["sequence"] += 1
        token = {"restate_token": self.restate_token} if self.restate_token else {}
        return self.put_statement(self.statement | token)

    def _record_restate_token(self, response: requests.Response) -> requests.Response:
        if response.headers.get("Content-Type", "").startswith("application/json"):
            self.restate_token = response.json().get("restate_token", self.restate_token)
        return response

    def _retry_request(
        self, send: Callable[[], requests.Response], description: str, timeout_s: float
    ) -> requests.Response:
        def attempt_request() -> requests.Response | None:
            try:
                response = send()
                assert response.ok or response.status_code == 503, f"{response.status_code} {response.text}"
                if response.ok:
                    return response
                failure, is_host_usable = response.text, get_error_code(response) not in ("no_quorum", "draining")
            except requests.RequestException as error:
                failure, is_host_usable = type(error).__name__, False
            print(f"waiting for {description}: {failure}")
            if not is_host_usable:
                self.base_url = self.base_urls[(self.base_urls.index(self.base_url) + 1) % len(self.base_urls)]
            return None

        return wait_until(attempt_request, description, timeout_s)
