"""FFmpeg reads a link to a film's own file across a pause, or a restart of the link's host."""

import select
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import run_command, send_request, wait_until
from harness.http import open_unread_response
from harness.service_manager import SupervisedHost

FRAME_COUNT = 2400
FRAME_SIZE_BYTES = 160 * 90
USER_AGENT = "Lavf/59.27.100"
RECONNECT_OPTIONS = "-reconnect 1"
NO_RECONNECTION = pytest.mark.xfail(strict=False, reason="by default, FFmpeg does not request the rest of a response")
ON_DEMAND = {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}


@pytest.fixture(scope="module")
def film_path(tmp_path_factory):
    """Its size exceeds the sockets' buffers."""
    path = tmp_path_factory.mktemp("film") / "noise.mkv"
    arguments = f"-f lavfi -i testsrc2=s=160x90:r=4,noise=alls=60:allf=t -frames:v {FRAME_COUNT}"
    run_command(
        "ffmpeg", "-v", "error", *arguments.split(), *"-c:v libx264 -preset ultrafast -g 8 -qp 26".split(), path
    )
    return path


def wait_for_idle_timeout(_host):
    # The timeout of a write also allows for its transfer at 16 KiB/s, which is 12 s for 4 s of this film.
    time.sleep(15)


def restart_host(host):
    host.stop()
    host.start()


def crash_host(host):
    host.kill()
    host.start()


def open_file_url(host, film_id):
    return host.call_api("POST", "/v1/viewings", "viewer", json={"film_id": film_id, "original": True})["file_url"]


@pytest.fixture
def host(environment, tmp_path):
    return environment.start_process(SupervisedHost(tmp_path, "supervised", ON_DEMAND))


@pytest.mark.parametrize(
    ("interrupt", "idle_timeout_s", "input_options"),
    [
        (wait_for_idle_timeout, 1, ""),
        (wait_for_idle_timeout, 1, RECONNECT_OPTIONS),
        (restart_host, 75, ""),
        (restart_host, 75, RECONNECT_OPTIONS),
        pytest.param(crash_host, 75, "", marks=NO_RECONNECTION),
        (crash_host, 75, RECONNECT_OPTIONS),
    ],
)
def test_ffmpeg_receives_every_frame(environment, film_path, tmp_path, interrupt, idle_timeout_s, input_options):
    config = {"encoder.backend": "x264", "http.idle_timeout_s": idle_timeout_s}
    host = environment.start_process(SupervisedHost(tmp_path, "supervised", config))
    film_id = host.add_film(environment.start_swarm(film_path, throughput_ratio=500).torrent_path)
    url = open_file_url(host, film_id)
    output_options = "-fps_mode passthrough -pix_fmt gray -f rawvideo -".split()
    command = ["ffmpeg", "-nostdin", "-v", "error", *input_options.split(), "-i", url, *output_options]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as player:
        # FFmpeg stops reading once the pipe is full.
        output = player.stdout.read(1)
        interrupt(host)
        output += player.stdout.read()
    assert (player.returncode, len(output) / FRAME_SIZE_BYTES) == (0, FRAME_COUNT)


@pytest.mark.parametrize("size", [60_000, 3_000_000], ids=["within_socket_buffer", "beyond_socket_buffer"])
def test_range_continues_at_its_next_byte_after_each_restart(host, film_id, synthetic_film, size):
    url, offset = open_file_url(host, film_id), 10_000_001
    with open_unread_response(url, USER_AGENT, Range=f"bytes={offset}-{offset + size - 1}") as response:
        body = b""
        for read_size in [0, size // 3, size // 3]:
            host.restart()
            body += response.read(read_size)
        assert body + response.read() == synthetic_film.path.read_bytes()[offset : offset + size]


def test_response_that_waits_for_the_swarm_survives_restarts(environment, host, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=10)
    url = open_file_url(host, host.add_film(swarm.torrent_path))
    headers = {"User-Agent": USER_AGENT, "Range": "bytes=10000000-14999999"}
    with ThreadPoolExecutor() as pool, send_request("GET", url, 60, headers=headers, stream=True) as response:
        swarm.pause()
        body = pool.submit(response.raw.read)
        host.restart()
        host.restart()
        assert not body.done()
        swarm.resume()
        assert body.result() == synthetic_film.path.read_bytes()[10_000_000:15_000_000]


def wait_for_reset(response):
    resets = select.poll()
    resets.register(response, select.POLLHUP)
    wait_until(lambda: resets.poll(0), "the connection to be reset")


def test_closing_the_link_ends_a_response_that_began_before_a_restart(host, film_id):
    url = open_file_url(host, film_id)
    with open_unread_response(url, USER_AGENT) as response:
        host.restart()
        assert len(response.read(1_000_000)) == 1_000_000
        assert send_request("DELETE", url.partition("/original/")[0]).ok
        wait_for_reset(response)


def test_idle_timeout_ends_the_response_of_a_player_that_reconnects(environment, swarm):
    host = environment.start_host({"http.idle_timeout_s": 1})
    with open_unread_response(open_file_url(host, host.add_film(swarm.torrent_path)), "libmpv") as response:
        wait_for_reset(response)
