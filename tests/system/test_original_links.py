"""Links to a film's own file."""

import os
import re
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from urllib.parse import urljoin

import pytest
import requests

from harness import get_error_code, make_synthetic_film, run_command, send_request, wait_until
from harness.commands import get_output, run_on_host
from harness.releases import seed_release

# The default is to fetch the whole film at once, after which no test would reach the swarm.
ON_DEMAND = {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}
BYTES_PER_S = 50_000
ASS_SUBTITLES = """[Script Info]
ScriptType: v4.00+

[V4+ Styles]
Format: Name, Fontname, Fontsize, PrimaryColour
Style: Sign,Sans,20,&H0000FFFF

[Events]
Format: Layer, Start, End, Style, Text
Dialogue: 0,0:00:12.00,0:00:18.00,Sign,{\\pos(20,20)}styled
"""


def open_link(host, film_id, **members):
    return host.call_api("POST", "/v1/viewings", "viewer", json={"film_id": film_id, "original": True, **members})


def request_range(link, byte_range, **options):
    return send_request("GET", link["file_url"], headers={"Range": f"bytes={byte_range}"}, **options)


def list_positions(host, state):
    return [event["position_s"] for event in host.list_events("playhead_changed", state=state)]


@pytest.mark.parametrize("torrent_version", ["v1", "v2"])
def test_any_range_equals_the_torrent_despite_corrupt_peers(environment, synthetic_film, torrent_version):
    swarm = environment.start_swarm(
        synthetic_film.path, corrupt_fraction=0.25, throughput_ratio=100, torrent_version=torrent_version
    )
    host = environment.start_host(ON_DEMAND)
    link, content = open_link(host, host.add_film(swarm.torrent_path)), synthetic_film.path.read_bytes()
    assert link["size_bytes"] == len(content)
    generator = random.Random(1)
    for size in [1, 2, 65_536, 65_537, 1_048_576, 2_500_000] * 2:
        begin = generator.randrange(len(content) - size)
        response = request_range(link, f"{begin}-{begin + size - 1}")
        assert response.status_code == 206 and response.content == content[begin : begin + size]
        assert response.headers["Content-Range"] == f"bytes {begin}-{begin + size - 1}/{len(content)}"
    assert request_range(link, "-1000").content == content[-1000:]
    assert request_range(link, f"{len(content) - 5}-{2 * len(content)}").content == content[-5:]
    assert request_range(link, f"{len(content)}-").status_code == 416
    assert not host.list_events("segment_begun")


def test_headers_allow_a_download_to_be_resumed(host, film_id, synthetic_film):
    link = open_link(host, film_id)
    head = send_request("HEAD", link["file_url"])
    assert (head.status_code, int(head.headers["Content-Length"])) == (200, synthetic_film.path.stat().st_size)
    for entity_tag, status in [(head.headers["ETag"], 206), ('"other"', 200)]:
        headers = {"Range": "bytes=5-9", "If-Range": entity_tag}
        assert send_request("HEAD", link["file_url"], headers=headers).status_code == status


def test_each_kind_of_viewing_has_only_its_own_urls(host, film_id):
    link = open_link(host, film_id)
    for name in ["master.m3u8", "film.m3u", "360p/0.m4s", "original/other.mkv"]:
        assert send_request("GET", f"{link['base_urls'][0]}/{name}").status_code == 404, name
    assert host.open_viewing(film_id).request_path("original/synthetic.mkv").status_code == 404
    body = {"film_id": film_id, "original": True, "rendition": "360p"}
    assert host.send_request("POST", "/v1/viewings", json=body).status_code == 400


def read_while_the_owner_dies(cluster, film_id):
    """Return the bytes from 5,000,000 to 25,000,000, from a link at another host."""
    owner_address = cluster.hosts[0].call_api("GET", f"/v1/films/{film_id}/activity")["owner"]
    owner = next(host for host in cluster.hosts if host.config.get("advertise", host.address) == owner_address)
    links = (open_link(host, film_id) for host in cluster.hosts * 10)
    link = next(link for link in links if cluster.find_host(link["file_url"]) is not owner)
    with request_range(link, "5000000-24999999", stream=True) as response:
        content = response.raw.read(1_000_000)
        owner.kill()
        return content + response.raw.read()


def test_response_continues_when_the_owner_dies(environment, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=80)
    cluster = environment.start_cluster(3, ON_DEMAND)
    content = read_while_the_owner_dies(cluster, cluster.add_film(swarm.torrent_path))
    assert content == synthetic_film.path.read_bytes()[5_000_000:25_000_000]
    assert len(cluster.list_events("ownership_started")) >= 2


def test_reads_of_the_header_and_the_index_are_no_seeks(environment, swarm):
    host = environment.start_host(ON_DEMAND)
    link = open_link(host, host.add_film(swarm.torrent_path), position_s=100)
    for byte_range in ["0-", "-3000", "15000000-"]:
        with request_range(link, byte_range, stream=True) as response:
            response.raw.read(1000)
    wait_until(lambda: list_positions(host, "playing"), "a statement")
    positions_s = list_positions(host, "waiting") + list_positions(host, "playing")
    assert all(200 < position_s < 400 for position_s in positions_s), positions_s


def test_older_response_steers_again_once_a_newer_one_has_ended(environment, swarm):
    host = environment.start_host(ON_DEMAND)
    link = open_link(host, host.add_film(swarm.torrent_path))
    with request_range(link, "2000000-", stream=True) as response:
        assert request_range(link, "28000000-28000009").ok
        response.raw.read(12_000_000)
        assert 150 < list_positions(host, "playing")[-1] < 500


def test_stopped_reader_stops_the_download(environment, tmp_path):
    film = make_synthetic_film(tmp_path / "large.mkv", duration_s=600, size_bytes=150_000_000)
    swarm = environment.start_swarm(film.path, throughput_ratio=40)
    host = environment.start_host(ON_DEMAND)
    link = open_link(host, host.add_film(swarm.torrent_path))
    with request_range(link, "10000000-", stream=True) as response:
        response.raw.read(100_000)
        wait_until(lambda: any(position_s > 40 for position_s in list_positions(host, "paused")), "a pause")
        time.sleep(3)
        # The socket's buffers, two parts, and the likely seek targets around the position.
        assert swarm.get_counters()["sent_bytes"] < 70_000_000
        assert host.list_events("playhead_changed")[-1]["state"] == "paused"
        assert response.raw.read(20_000_000) == film.path.read_bytes()[10_100_000:30_100_000]


def test_link_has_a_limited_number_of_responses(environment, swarm):
    host = environment.start_host({"edge.max_held_requests": 4})
    link = open_link(host, host.add_film(swarm.torrent_path))
    with ExitStack() as stack:
        responses = [stack.enter_context(request_range(link, "0-", stream=True)) for _ in range(5)]
        assert [response.status_code for response in responses] == [206] * 4 + [429]
    wait_until(lambda: request_range(link, "0-9").ok, "the closed responses to be released")


def test_closing_the_link_ends_its_response(host, film_id):
    link = open_link(host, film_id)
    with request_range(link, "0-", stream=True) as response:
        response.raw.read(1000)
        assert send_request("DELETE", link["base_urls"][0]).ok
        with pytest.raises(Exception, match="Connection broken"):
            response.raw.read()
    assert get_error_code(request_range(link, "0-9")) == "viewing_closed"


def test_closing_a_link_ends_a_paced_response_within_one_write(environment, synthetic_film):
    host = environment.start_host()
    link = open_link(
        host, host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=100).torrent_path)
    )
    headers, received_size = {"X-Forwarded-For": "192.0.2.1"}, 0
    with send_request("GET", link["file_url"], headers=headers, stream=True) as response:
        # Between two writes, the host closes the connection without a reset, which raw.read() ignores by default.
        response.raw.enforce_content_length = True
        # This ends with a read of 1 MiB, past the burst that is not paced.
        response.raw.read(3 << 20)
        assert send_request("DELETE", link["base_urls"][0]).ok
        with pytest.raises(Exception, match="Connection broken: ConnectionResetError"):
            while chunk := response.raw.read(1000):
                received_size += len(chunk)
    assert received_size < 15 * BYTES_PER_S


def test_slow_swarm_refuses_a_second_position(environment, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=1.6)
    host = environment.start_host(ON_DEMAND)
    film_id = host.add_film(swarm.torrent_path)
    with request_range(open_link(host, film_id), "10000000-", stream=True) as response:
        response.raw.read(4 * BYTES_PER_S)
        assert get_error_code(request_range(open_link(host, film_id), "20000000-20000009")) == "over_capacity"
        assert request_range(open_link(host, film_id), "10500000-10500009").ok
        viewing = host.open_viewing(film_id, 500)
        assert get_error_code(viewing.request_segment(250)) == "over_capacity"


def test_surplus_links_of_one_member_yield_the_swarm_to_another(environment, tmp_path):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=1200, size_bytes=1200 * BYTES_PER_S)
    host = environment.start_host(ON_DEMAND | {"encoder.simulated_cost": "skip", "source.keep": False})
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=4).torrent_path)
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'many')}"}
    body = {"film_id": film_id, "original": True}
    links = [host.send_request("POST", "/v1/viewings", None, headers=headers, json=body).json() for _ in range(12)]
    # Links at one position share their bytes, so all are admitted.
    for link in links:
        wait_until(lambda: request_range(link, "9000000-9000009"), "the link's admission")
    has_ended, served_indexes = threading.Event(), set()

    def read_link(index):
        while not has_ended.is_set():
            with suppress(requests.RequestException):
                headers = {"Range": f"bytes={(200 + 80 * index) * BYTES_PER_S}-"}
                with send_request("GET", links[index]["file_url"], 40, headers=headers, stream=True) as response:
                    for _ in response.iter_content(BYTES_PER_S // 4):
                        served_indexes.update([index] if response.status_code == 206 else [])
                        if has_ended.wait(0.25):
                            return

    threads = [threading.Thread(target=read_link, args=[index]) for index in range(len(links))]
    viewing = host.open_viewing(film_id)
    viewing.fetch_segment(0)
    viewing.send_statement(state="playing")
    start_time = time.monotonic()
    for thread in threads:
        thread.start()
    try:
        for index in range(1, 24):
            viewing.fetch_segment(index)
        # These are 48 s of the film. An equal share of the swarm would supply them in 150 s.
        assert time.monotonic() - start_time < 75
        wait_until(lambda: len(served_indexes) == len(links), "bytes for every link that yields", 20)
    finally:
        has_ended.set()
        host.kill()
        for thread in threads:
            thread.join()


def test_held_request_is_redirected_to_itself(environment, swarm):
    host = environment.start_host(ON_DEMAND | {"edge.hold_timeout_s": 1})
    link = open_link(host, host.add_film(swarm.torrent_path))
    swarm.kill()
    response = request_range(link, "20000000-", allow_redirects=False)
    assert response.status_code == 307
    assert urljoin(link["file_url"], response.headers["Location"]) == link["file_url"]


def test_vlc_waits_in_the_body_because_it_follows_no_redirect_after_a_seek(environment, swarm, synthetic_film):
    host = environment.start_host(ON_DEMAND | {"edge.hold_timeout_s": 1})
    link = open_link(host, host.add_film(swarm.torrent_path))
    swarm.pause()
    headers = {"User-Agent": "VLC/3.0.21 LibVLC/3.0.21", "Range": "bytes=20000000-20000999"}
    response = send_request("GET", link["file_url"], headers=headers, allow_redirects=False, stream=True)
    swarm.resume()
    assert (response.status_code, response.content) == (206, synthetic_film.path.read_bytes()[20_000_000:20_001_000])


def test_operator_sees_why_a_reader_waits(environment, swarm):
    host = environment.start_host(ON_DEMAND | {"edge.hold_timeout_s": 10})
    film_id = host.add_film(swarm.torrent_path)
    swarm.pause()
    with ThreadPoolExecutor() as pool:
        response = pool.submit(request_range, open_link(host, film_id), "20000000-20000009")

        def list_long_waits():
            playheads = host.call_api("GET", f"/v1/films/{film_id}/activity")["playheads"]
            return [playhead["wait"] for playhead in playheads if "wait" in playhead and playhead["age_s"] > 4.5]

        assert wait_until(list_long_waits, "a long wait")[0]["reason"] in ("downloading", "swarm_unavailable")
        assert host.send_request("GET", "/v1/health").ok and host.send_request("GET", "/v1/hosts").ok
        swarm.resume()
        assert response.result().status_code == 206
    assert "map::at" not in host.read_log()


def test_kept_film_is_served_without_its_swarm_and_its_owner(environment, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=200)
    cluster = environment.start_cluster(3, {"source.keep": None, "source.bytes_per_second": 50_000_000})
    film_id = cluster.add_film(swarm.torrent_path)
    wait_until(lambda: cluster.list_events("source_replicated"), "the film to be kept")
    swarm.kill()
    for host in cluster.hosts:
        assert send_request("GET", open_link(host, film_id)["file_url"]).content == synthetic_film.path.read_bytes()
    assert read_while_the_owner_dies(cluster, film_id) == synthetic_film.path.read_bytes()[5_000_000:25_000_000]


@pytest.fixture(scope="module")
def hdr_release(module_environment):
    """A host, and the id of a film with 10-bit HDR, 5.1 sound, ASS subtitles and a subtitle file beside it."""
    directory = module_environment.directory
    (directory / "styled.ass").write_text(ASS_SUBTITLES)
    arguments = (
        f"-v error -f lavfi -i testsrc2=s=320x180:r=24 -f lavfi -i sine=r=48000 -i {directory}/styled.ass -t 20"
        " -c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=48 -pix_fmt yuv420p10le"
        " -vf setparams=color_trc=smpte2084:color_primaries=bt2020:colorspace=bt2020nc -c:a eac3 -ac 6"
        " -c:s copy -disposition:s default"
    )
    run_command("ffmpeg", *arguments.split(), directory / "film.mkv")
    files = {
        "Ünï #1?.mkv": (directory / "film.mkv").read_bytes(),
        "Ünï #1?.fr.srt": b"1\n00:00:12,000 --> 00:00:18,000\nbeside\n",
    }
    host = module_environment.start_host({"encoder.backend": "x264"})
    with seed_release(module_environment, "release", files) as release:
        yield host, host.add_film(release.torrent_path)


def test_mpv_plays_hdr_surround_sound_and_styled_subtitles(hdr_release):
    host, film_id = hdr_release
    url = get_output(run_on_host(host, "link", film_id, "--original")).strip()
    properties = "video-params/pixelformat video-params/gamma audio-params/channel-count time-pos sub-text-ass".split()
    message = "--term-playing-msg=" + " ".join(f"${{{name}}}" for name in properties)
    output = run_command(
        "mpv", *"--no-config --no-ytdl --vo=null --ao=null --start=15 --frames=2".split(), message, url
    )
    assert "yuv420p10 pq 6 00:00:15 {\\pos(20,20)}styled" in output.decode()


def test_mpv_plays_the_link_file_with_a_subtitle_file(hdr_release):
    link = open_link(*hdr_release)
    assert [send_request("GET", url).text.split()[-1] for url in link["subtitle_urls"]] == ["beside"]
    options = "--no-config --no-ytdl --vo=null --ao=null --sid=2 --start=15 --length=1".split()
    options += [f"--sub-file={link['subtitle_urls'][0]}", "--term-playing-msg=${sub-text} ${duration}"]
    assert "beside 00:00:20" in run_command("mpv", *options, link["m3u_url"]).decode()


def run_vlc(url):
    """Return VLC's log."""
    launcher = "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env".split() if os.getuid() == 0 else []
    options = "-vv -I dummy --aout dummy --vout dummy --no-dbus --ignore-config --play-and-exit".split()
    return subprocess.run([*launcher, "vlc", *options, url], capture_output=True, timeout=60).stderr.decode()


def test_vlc_plays_hdr_surround_sound_and_styled_subtitles_from_the_position(hdr_release):
    link = open_link(*hdr_release, position_s=17)
    log = run_vlc(link["m3u_url"])
    for expected in ["starting at time: 17s", "I0AL", "3F2R/LFE", 'decoder module "libass"']:
        assert expected in log


@pytest.mark.parametrize(
    "subtitles, expected_decoders", [("off", []), ("subtitles-0", ["libass"]), ("subtitles-1", [])]
)
def test_vlc_plays_the_subtitles_that_the_link_file_names(hdr_release, subtitles, expected_decoders):
    link = open_link(*hdr_release, position_s=17)
    assert link["file_tracks"] == ["audio-0", "subtitles-0", "subtitles-1"]
    log = run_vlc(f"{link['m3u_url']}&default_audio=audio-0&default_subtitles={subtitles}")
    assert "unsafe option" not in log
    assert re.findall(r'using spu decoder module "(\w+)"', log)[-1:] == expected_decoders


def test_link_whose_viewing_has_expired_is_listed_again_after_a_read_of_the_header(environment, swarm):
    host = environment.start_host({"edge.viewing_expiry_s": 3})
    link = open_link(host, host.add_film(swarm.torrent_path))

    def list_viewings():
        return host.call_api("GET", "/v1/viewings")["viewings"]

    assert request_range(link, "0-99").ok
    wait_until(lambda: not list_viewings(), "the viewing to expire")

    # Such a read reveals no position.
    (viewing,) = wait_until(lambda: request_range(link, "0-99").ok and list_viewings(), "the link to be listed")
    assert viewing["is_link"]


def test_file_tracks_count_the_streams_that_give_no_track(environment, tmp_path):
    path, cues_path = tmp_path / "film.mkv", tmp_path / "cues.srt"
    cues_path.write_text("1\n00:00:01,000 --> 00:00:03,000\nText\n\n")
    options = "-f lavfi -i testsrc2=s=128x72 -f lavfi -i sine -t 4 -map 1 -map 2 -map 2 -map 0 -map 0 -write_crc32 0"
    run_command("ffmpeg", "-v", "error", "-i", cues_path, *options.split(), *"-c:a aac -c:s copy".split(), path)
    path.write_bytes(path.read_bytes().replace(b"A_AAC", b"A_AC4", 1).replace(b"S_TEXT/UTF8", b"S_TEXT/USF\0", 1))
    host = environment.start_host({"encoder.backend": "x264"})
    link = open_link(host, host.add_film(environment.start_swarm(path).torrent_path))
    assert link["file_tracks"] == ["audio-unsupported-0", "audio-0", "subtitles-unsupported-0", "subtitles-0"]
