"""The HTTP server's limits, just inside and just past each."""

import http.client
import json
import re
import select
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import psutil
import pytest

HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n"


def open_connection(host):
    address, port = host.address.split(":")
    return socket.create_connection((address, int(port)), timeout=60)


def exchange_bytes(connection, request):
    connection.sendall(request)
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, response.read()


def is_closed_by_host(connection):
    try:
        return connection.recv(1) == b""
    except ConnectionResetError:
        return True


@pytest.mark.parametrize("size, expected_status", [(16384, 200), (16385, 431), (1_000_000, 431)])
def test_header_limit(host, size, expected_status):
    request = b"GET /healthz HTTP/1.1\r\nPadding: ".ljust(size - 4, b"x") + b"\r\n\r\n"
    with open_connection(host) as connection:
        assert exchange_bytes(connection, request)[0] == expected_status


@pytest.mark.parametrize("role, limit", [("viewer", 65536), ("admin", 200_000)])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_body_limit(environment, role, limit, is_chunked):
    host = environment.start_host({"http.max_upload_bytes": 200_000})

    def post_body(size):
        body = json.dumps({"film_id": "0" * 40}).ljust(size).encode()
        return host.send_request("POST", "/v1/viewings", role, data=iter([body]) if is_chunked else body).json()

    assert post_body(limit)["error"] == "not_found"
    refusal = post_body(limit + 1)
    assert refusal["error"] == "payload_too_large" and str(limit) in refusal["message"]


def test_malformed_request_is_named(host):
    with open_connection(host) as connection:
        status, body = exchange_bytes(connection, b"\x16\x03\x01 not HTTP\r\n\r\n")
    assert (status, json.loads(body)["error"]) == (400, "bad_request")


def test_new_connection_replaces_the_slowest_client_at_the_limit(environment):
    host = environment.start_host({"http.max_connections": 5})
    connections = [open_connection(host) for _ in range(5)]
    for connection in connections:
        assert exchange_bytes(connection, HEALTH_REQUEST)[0] == 200
        connection.sendall(HEALTH_REQUEST[:10])
    with open_connection(host) as connection:
        assert exchange_bytes(connection, HEALTH_REQUEST)[0] == 200
    assert is_closed_by_host(connections[0])
    assert exchange_bytes(connections[1], HEALTH_REQUEST[10:])[0] == 200


@pytest.mark.parametrize(
    "request_start", [b"", b"GET /heal", b"POST /v1/viewings HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"]
)
def test_silent_client_is_disconnected(environment, request_start):
    host = environment.start_host({"http.client_timeout_s": 1, "http.idle_timeout_s": 1})
    with open_connection(host) as connection:
        connection.sendall(request_start)
        assert is_closed_by_host(connection)


@pytest.mark.parametrize("role", [None, "viewer", "admin"])
def test_host_route_refuses_every_bearer_token(host, role):
    upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Playhead-Protocol": "0", "Playhead-Host": "test:1"}
    mismatch = host.send_request("GET", "/internal/rpc", role, headers=upgrade).json()["message"]
    upgrade["Playhead-Protocol"] = re.search(r"protocol version (\d+)", mismatch)[1]
    upgrade["Playhead-Challenge"] = host.send_request("GET", "/internal/rpc", role).json()["challenge"]
    upgrade["Playhead-Token"] = host.make_token(role) if role else ""
    assert host.send_request("GET", "/internal/rpc", role, headers=upgrade).status_code == 401


def start_slow_response(stack, url):
    """Return a response of which only the header has been read."""
    parts = urlsplit(url)
    client = stack.enter_context(socket.socket())
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    client.connect((parts.hostname, parts.port))
    client.sendall(f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: test\r\n\r\n".encode())
    response = http.client.HTTPResponse(client)
    response.begin()
    return response


def get_anonymous_memory_bytes(host):
    memory = psutil.Process(host.pid).memory_info()
    return memory.rss - memory.shared


def test_slow_readers_beyond_the_memory_limit_all_finish(environment, swarm, synthetic_film, monkeypatch):
    # AddressSanitizer would keep 256 MB of freed memory resident.
    monkeypatch.setenv("ASAN_OPTIONS", "quarantine_size_mb=1")
    config = {"http.max_unsent_response_bytes": 4_000_000, "cluster.cache_bytes": 1, "http.client_timeout_s": 600}
    host = environment.start_host(config | {"encoder.simulated_cost": "sleep"})
    viewing = host.open_viewing(host.add_film(swarm.torrent_path), rendition="1080p")
    expected = viewing.fetch_segment(0)
    url = viewing.request_segment(0).url
    initial_bytes = get_anonymous_memory_bytes(host)

    with ExitStack() as stack:
        responses = [start_slow_response(stack, url) for _ in range(300)]
        assert get_anonymous_memory_bytes(host) - initial_bytes < len(responses) * len(expected) / 4
        assert all(response.read() == expected for response in responses)


def test_statement_overtakes_a_backlog_of_opens_that_will_be_refused(environment, swarm):
    host = environment.start_host({"http.thread_count": 0, "encoder.simulated_cost": "skip"})
    viewing = host.open_viewing(host.add_film(swarm.torrent_path))
    body = json.dumps(viewing.statement | {"state": "playing", "sequence": 1000})
    statement = f"PUT {urlsplit(viewing.base_url).path}/playhead HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n{body}"

    with ExitStack() as stack:
        player, *newcomers = connections = [stack.enter_context(open_connection(host)) for _ in range(300)]
        # It lists the connections in the order of their replies, however late this process runs.
        replies = stack.enter_context(select.epoll())
        for connection in connections:
            exchange_bytes(connection, HEALTH_REQUEST)
            replies.register(connection, select.EPOLLIN)
        host.pause()
        for connection in newcomers:
            connection.sendall(b"POST /v1/viewings HTTP/1.1\r\n\r\n")
        player.sendall(statement.encode())
        host.resume()
        player.recv(1, socket.MSG_PEEK)
        earlier_refusal_count = [descriptor for descriptor, _ in replies.poll(0)].index(player.fileno())
        assert earlier_refusal_count < len(newcomers) / 2
        assert exchange_bytes(player, b"")[0] == 200
