"""HTTP requests with a timeout, unaffected by proxy variables in the environment."""

import socket
from http.client import HTTPConnection, HTTPResponse
from typing import Any
from urllib.parse import urlsplit

import requests

from .process import Json

REQUEST_TIMEOUT_S = 20.0


def send_request(method: str, url: str, timeout_s: float = REQUEST_TIMEOUT_S, **options: Any) -> requests.Response:
    with requests.Session() as session:
        session.trust_env = False
        response = session.request(method, url, timeout=timeout_s, **options)
    # urllib3 1.26 accepts a body that ends before its Content-Length, as that of a killed host may.
    if not options.get("stream") and response.raw.length_remaining:
        raise requests.ConnectionError(f"the body of {url} lacks {response.raw.length_remaining} bytes")
    return response


def open_unread_response(url: str, user_agent: str, **headers: str) -> HTTPResponse:
    """Return a response whose socket has a small receive buffer, so that most of its body stays at the host."""
    address = urlsplit(url)
    connection = HTTPConnection(address.netloc)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.sock.connect((address.hostname, address.port))
    connection.request("GET", address.path, headers={"User-Agent": user_agent} | headers)
    return connection.getresponse()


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
