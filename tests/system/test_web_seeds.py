"""A film plays from a web server alone."""

import itertools
import re
import shutil
import socket
import threading
import time

import libtorrent
import pytest

from harness import make_synthetic_film, wait_until
from harness.disk_faults import flip_bit, wait_for_state
from harness.libtorrent_peer import edit_torrent
from harness.seeders import write_torrent
from harness.swarm_servers import answer_announces, redirect_to, run_http_server, serve_files


@pytest.fixture
def release(tmp_path, synthetic_film):
    """A directory whose names need escaping, and in which other files share pieces with the film."""
    directory = tmp_path / "www" / "Amélie #1"
    (directory / "extras").mkdir(parents=True)
    (directory / "extras" / "100% notes.txt").write_text("notes" * 1001)
    shutil.copy(synthetic_film.path, directory / "the film?.mkv")
    (directory / "z.nfo").write_text("release" * 1001)
    return directory


def assert_film_plays(host, film, torrent_path, web_seeds):
    viewing = host.open_viewing(host.add_film(edit_torrent(torrent_path, "added", {"url-list": web_seeds})))
    assert viewing.fetch_segment(0) == film.compute_reference("360p", 0)
    viewing.seek(598)
    assert viewing.fetch_segment(299) == film.compute_reference("360p", 299)
    assert not host.list_events("peer_banned")


@pytest.mark.parametrize(
    "flags",
    [
        libtorrent.create_torrent.v1_only,
        libtorrent.create_torrent.v1_only | libtorrent.create_torrent.canonical_files,
        libtorrent.create_torrent.v2_only,
        0,
    ],
    ids=["v1", "v1-padded", "v2", "hybrid"],
)
def test_a_release_plays_from_a_web_seed(host, synthetic_film, release, flags):
    with run_http_server(serve_files(release.parent)) as server:
        assert_film_plays(host, synthetic_film, write_torrent(release, flags), server.url)


@pytest.mark.parametrize("path", ["/", "/the%20film%3F.mkv"])
def test_a_single_file_plays_through_a_redirect(host, synthetic_film, release, path):
    with run_http_server(serve_files(release)) as mirror, run_http_server(redirect_to(mirror.url)) as server:
        assert_film_plays(host, synthetic_film, write_torrent(release / "the film?.mkv"), server.url + path)

        assert len(server.targets) < len(mirror.targets)


def test_a_web_seed_is_asked_again_only_after_its_retry_after(host, release):
    request_times, serve_file = [], serve_files(release)

    def respond(request):
        request_times.append(time.monotonic())
        return (429, {"Retry-After": "5"}, b"") if request_times[-1] < request_times[0] + 5 else serve_file(request)

    with run_http_server(respond) as server:
        host.add_film(edit_torrent(write_torrent(release / "the film?.mkv"), "added", {"url-list": [server.url + "/"]}))

    assert not [request_time for request_time in request_times if 1 < request_time - request_times[0] < 5]


def test_a_request_that_a_web_seed_leaves_unanswered_is_repeated(host, release):
    request_count, is_finished, serve_file = itertools.count(), threading.Event(), serve_files(release)

    def respond(request):
        if next(request_count) == 2:
            is_finished.wait()
        return serve_file(request)

    with run_http_server(respond) as server:
        try:
            torrent_path = write_torrent(release / "the film?.mkv")
            host.add_film(edit_torrent(torrent_path, "added", {"url-list": [server.url + "/"]}))
        finally:
            is_finished.set()

    assert not host.list_events("web_seed_failed")


def test_broken_web_seeds_do_not_stop_a_working_one(host, synthetic_film, release):
    content = synthetic_film.path.read_bytes()
    with (
        run_http_server(lambda _request: (200, {}, content)) as without_ranges,
        run_http_server(lambda _request: (503, {}, b"busy")) as busy,
        run_http_server(serve_files(release / "extras")) as without_file,
        run_http_server(serve_files(release)) as working,
    ):
        urls = [server.url + "/" for server in (without_ranges, busy, without_file, working)]
        assert_film_plays(host, synthetic_film, write_torrent(release / "the film?.mkv"), [*urls, "ftp://127.0.0.1/"])

    assert host.list_events("web_seed_failed")


def add_single_file(host, release, server):
    return host.add_film(
        edit_torrent(write_torrent(release / "the film?.mkv"), "added", {"url-list": [server.url + "/"]})
    )


@pytest.mark.parametrize("status", [404, 403])
def test_a_file_that_was_missing_for_a_while_is_asked_for_again(host, release, status):
    request_count, serve_file = itertools.count(), serve_files(release)

    def respond(request):
        return (status, {}, b"") if 1 <= next(request_count) <= 2 else serve_file(request)

    with run_http_server(respond) as server:
        film_id = add_single_file(host, release, server)
        wait_until_kept(host, film_id)


def wait_until_kept(host, film_id):
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept", "the download")


@pytest.mark.parametrize("status", [410, 403])
def test_an_expired_redirect_is_followed_again(host, release, status):
    tickets, used_tickets, serve_file = itertools.count(), set(), serve_files(release)

    def respond(request):
        path, _, ticket = request.path.partition("?")
        if not ticket:
            return 302, {"Location": f"{path}?{next(tickets)}"}, b""
        if ticket in used_tickets:
            return status, {}, b""
        used_tickets.add(ticket)
        request.path = path
        return serve_file(request)

    with run_http_server(respond) as server:
        wait_until_kept(host, add_single_file(host, release, server))

    assert not host.list_events("web_seed_failed")


@pytest.mark.parametrize("status", [503, 403])
def test_a_web_seed_that_refuses_concurrent_requests_supplies_the_film(host, release, status):
    lock, refusals, serve_file = threading.Lock(), [], serve_files(release)

    def respond(request):
        if not lock.acquire(blocking=False):
            refusals.append(request.path)
            return status, {}, b""
        time.sleep(0.05)
        lock.release()
        return serve_file(request)

    with run_http_server(respond) as server:
        wait_until_kept(host, add_single_file(host, release, server))

    assert 0 < len(refusals) < 10


def get_requested_range(request):
    first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
    return range(first, last + 1)


def test_a_web_seed_that_serves_requests_in_turn_gets_large_ranges(host, release):
    lock, sizes, serve_file = threading.Lock(), [], serve_files(release)

    def respond(request):
        with lock:
            time.sleep(0.2)
        sizes.append(len(get_requested_range(request)))
        return serve_file(request)

    with run_http_server(respond) as server:
        add_single_file(host, release, server)
        wait_until(lambda: sum(sizes) > 8_000_000 or len(sizes) > 100, "8 MB or 100 requests")

        assert sum(sizes) > 8_000_000


def test_sporadic_failures_do_not_close_the_connection_to_a_web_seed(host, release):
    request_count, ports, serve_file = itertools.count(1), {}, serve_files(release)

    def respond(request):
        ports[index := next(request_count)] = request.client_address[1]
        return (429, {}, b"") if index % 3 == 0 else serve_file(request)

    with run_http_server(respond) as server:
        add_single_file(host, release, server)
        wait_until(lambda: 25 in ports, "25 requests")

    # By then the limit of concurrent requests is 1.
    assert [ports[index + 1] for index in (21, 24)] == [ports[index] for index in (21, 24)]


def test_a_corrupt_web_seed_is_banned_during_its_backoff(host, release):
    request_count, has_failed, serve_file = itertools.count(), threading.Event(), serve_files(release)

    def send_corrupt_response(request):
        if next(request_count) == 0:
            status, headers, body = serve_file(request)
            return status, headers, bytes(value ^ 0xFF for value in body)
        has_failed.set()
        return 503, {"Retry-After": "4"}, b""

    def send_intact_response(request):
        # The film stays incomplete, so the host stays in the swarm.
        if not has_failed.is_set() or 20_000_000 in get_requested_range(request):
            return 503, {"Retry-After": "3"}, b""
        return serve_file(request)

    with run_http_server(send_corrupt_response) as corrupt, run_http_server(send_intact_response) as intact:
        fields = {"url-list": [corrupt.url + "/", intact.url + "/"]}
        host.post_torrent(edit_torrent(write_torrent(release / "the film?.mkv"), "added", fields))
        wait_until(
            lambda: "playhead_swarm_banned_peers_total 1" in host.send_request("GET", "/metrics").text, "the ban"
        )
        wait_until(lambda: not corrupt.open_connections, "the connections to close")
        connection_count = corrupt.connection_count
        time.sleep(5)

        assert corrupt.connection_count == connection_count
    assert [event["client"] for event in host.list_events("peer_banned")] == ["web seed"]


@pytest.mark.parametrize("flags", [libtorrent.create_torrent.v1_only, 0], ids=["v1", "hybrid"])
@pytest.mark.parametrize("silent_mirror_count", [0, 1])
def test_one_damaged_piece_of_the_only_source_costs_only_that_piece(
    host, synthetic_film, release, flags, silent_mirror_count
):
    path = release / "the film?.mkv"
    torrent_path, content = write_torrent(path, flags), path.read_bytes()
    offset = len(content) // 2
    path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
    with run_http_server(serve_files(release)) as server, socket.create_server(("127.0.0.1", 0)) as mirror:
        urls = [server.url + "/"] + [f"http://127.0.0.1:{mirror.getsockname()[1]}/"] * silent_mirror_count
        film_id = host.add_film(edit_torrent(torrent_path, "added", {"url-list": urls}))
        wait_until(lambda: "swarm_hash_failures_total" in host.send_request("GET", "/metrics").text, "a hash failure")
        assert host.open_viewing(film_id, 500).fetch_segment(250) == synthetic_film.compute_reference("360p", 250)

        with path.open("r+b") as file:
            file.write(content)
        wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept", "the whole film")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ban of the only seed would stop the film")
def test_only_seed_that_corrects_its_wrong_bytes_is_banned(host, release):
    path = release / "the film?.mkv"
    torrent_path, content = write_torrent(path, libtorrent.create_torrent.v1_only), path.read_bytes()
    flip_bit(path, len(content) // 2)
    with run_http_server(serve_files(release)) as server:
        film_id = host.post_torrent(edit_torrent(torrent_path, "added", {"url-list": [server.url + "/"]}))
        wait_until(lambda: "swarm_hash_failures_total" in host.send_request("GET", "/metrics").text, "a hash failure")
        with path.open("r+b") as file:
            file.write(content)
        wait_for_state(host, film_id, "kept")

    assert host.list_events("peer_banned")


@pytest.mark.parametrize("fault", ["500", "error page", "no answer"])
def test_a_faulty_episode_on_a_web_seed_holds_up_no_other(host, tmp_path, fault):
    pack = tmp_path / "www" / "Show"
    pack.mkdir(parents=True)
    for number in (1, 2, 3):
        make_synthetic_film(pack / f"Show.S01E0{number}.mkv", duration_s=600, size_bytes=8_000_000, seed=number)
    is_repaired, serve_file = threading.Event(), serve_files(pack.parent)

    def respond(request):
        if "E02" in request.path and fault == "no answer":
            is_repaired.wait()
        if "E02" not in request.path or is_repaired.is_set():
            return serve_file(request)
        return (500, {}, b"") if fault == "500" else (200, {}, b"<html>Not found</html>")

    def count_kept_films():
        return [(film["source"] or {}).get("state") for film in host.call_api("GET", "/v1/films")["films"]].count(
            "kept"
        )

    with run_http_server(respond) as server:
        try:
            host.post_torrent(edit_torrent(write_torrent(pack, 0), "added", {"url-list": [server.url + "/"]}))
            wait_until(lambda: count_kept_films() == 2, "the intact episodes")
        finally:
            is_repaired.set()
        wait_until(lambda: count_kept_films() == 3, "the repaired episode")


def test_a_web_seed_that_limits_the_size_of_ranges_supplies_the_film(host, release):
    serve_file = serve_files(release)

    def respond(request):
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        request.headers.replace_header("Range", f"bytes={first}-{min(last, first + 10_000)}")
        return serve_file(request)

    with run_http_server(respond) as server:
        wait_until_kept(host, add_single_file(host, release, server))

    assert not host.list_events("web_seed_failed")


@pytest.mark.parametrize(
    ("name", "served_name", "flags"),
    [
        ("я" * 122, "я" * 122, libtorrent.create_torrent.v1_only),
        ("film\u200e", "film\u200e", 0),
        ("film\u200e", "film", libtorrent.create_torrent.v1_only),
        ("film", "film", libtorrent.create_torrent.v2_only),
    ],
    ids=["long", "direction-mark", "sanitized-on-server", "v2-directory-with-one-file"],
)
def test_a_file_is_found_under_its_stated_or_sanitized_path(host, synthetic_film, tmp_path, name, served_name, flags):
    directory = tmp_path / "www" / "release"
    directory.mkdir(parents=True)
    shutil.copy(synthetic_film.path, directory / f"{name}.mkv")
    torrent_path = write_torrent(directory, flags)
    (directory / f"{name}.mkv").rename(directory / f"{served_name}.mkv")

    with run_http_server(serve_files(directory.parent)) as server:
        assert_film_plays(host, synthetic_film, torrent_path, [server.url])


@pytest.mark.parametrize("response_kind", ["400", "500", "page", "page-with-ranges"])
def test_the_sanitized_path_is_requested_after_any_failure_of_the_stated_path(
    host, synthetic_film, tmp_path, response_kind
):
    directory = tmp_path / "www" / "release"
    directory.mkdir(parents=True)
    shutil.copy(synthetic_film.path, directory / "film\u200e.mkv")
    torrent_path = write_torrent(directory, libtorrent.create_torrent.v1_only)
    (directory / "film\u200e.mkv").rename(directory / "film.mkv")
    page, serve_file = b"<html></html>", serve_files(directory.parent)

    def respond(request):
        if request.path == "/release/film.mkv":
            return serve_file(request)
        if response_kind != "page-with-ranges":
            return 200 if response_kind == "page" else int(response_kind), {}, page
        if request.headers["Range"].startswith("bytes=0-"):
            return 206, {"Content-Range": f"bytes 0-{len(page) - 1}/{len(page)}"}, page
        return 416, {}, b""

    with run_http_server(respond) as server:
        assert_film_plays(host, synthetic_film, torrent_path, [server.url])

    assert not host.list_events("web_seed_failed")


def test_no_connection_to_a_web_seed_or_tracker_remains_after_the_film_is_removed(host, release):
    with run_http_server(serve_files(release)) as server, run_http_server(answer_announces([])) as tracker:
        fields = {"url-list": [server.url + "/"], "announce": tracker.url}
        film_id = host.add_film(edit_torrent(write_torrent(release / "the film?.mkv"), "added", fields))
        host.call_api("DELETE", f"/v1/films/{film_id}")

        assert tracker.targets
        wait_until(lambda: not server.open_connections and not tracker.open_connections, "the connections to close")
