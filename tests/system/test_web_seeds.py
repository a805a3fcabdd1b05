"""A film plays from a web server alone."""

import itertools
import shutil
import threading
import time

import libtorrent
import pytest

from harness.libtorrent_peer import edit_torrent
from harness.seeders import write_torrent
from harness.swarm_servers import redirect_to, run_http_server, serve_files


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
