"""HTTP requests with a timeout, unaffected by proxy variables in the environment."""

from typing import Any

import requests

from .process import Json

REQUEST_TIMEOUT_S = 20.0


def send_request(method: str, url: str, timeout_s: float = REQUEST_TIMEOUT_S, **options: Any) -> requests.Response:
    with requests.Session() as session:
        session.trust_env = False
        return session.request(method, url, timeout=timeout_s, **options)


def is_healthy(url: str) -> bool:
    try:
        return send_request("GET", url).status_code == 200
    except requests.RequestException:
        return False


def get_json(response: requests.Response) -> Json:
    """Return the body of a response that must be a success."""
    assert response.ok, f"{response.request.method} {response.url}: {response.status_code} {response.text}"
    return dict(response.json())


def get_error_code(response: requests.Response) -> str | None:
    """Return the "error" member of a refusal, or None for a success."""
    return None if response.ok else str(response.json()["error"])
