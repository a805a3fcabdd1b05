"""The film and swarm commands of playhead-sim, checked with ffprobe and a stock libtorrent client."""

import json
import subprocess

import libtorrent
import psutil
import pytest

from harness import get_binary, make_synthetic_film, run_command, wait_until

CLIENT_SETTINGS = {
    "listen_interfaces": "127.0.0.1:0",
    "enable_dht": False,
    "dht_bootstrap_nodes": "",
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "enable_outgoing_utp": False,
}


def download_torrent(torrent_path, output_directory, uses_magnet=False):
    torrent = libtorrent.torrent_info(str(torrent_path))
    parameters = libtorrent.parse_magnet_uri(libtorrent.make_magnet_uri(torrent))
    if not uses_magnet:
        parameters.ti = torrent
    parameters.save_path = str(output_directory)
    session = libtorrent.session(CLIENT_SETTINGS)
    handle = session.add_torrent(parameters)
    wait_until(lambda: handle.status().state == libtorrent.torrent_status.seeding, "the download to finish")
    return (output_directory / torrent.name()).read_bytes()


@pytest.mark.parametrize("container", ["mkv", "mp4", "mp4-tail"])
def test_ffprobe_reads_a_synthetic_film(tmp_path, container):
    options = {"duration_s": 60, "size_bytes": 250_001, "keyframe_interval_s": [3, 3], "chapters_s": [0, 20.5]}
    film = make_synthetic_film(tmp_path / "film", container=container, **options)
    sections = ["-show_format", "-show_streams", "-show_chapters", "-show_packets"]
    probed = json.loads(run_command("ffprobe", "-v", "quiet", "-of", "json", *sections, film.path))

    (stream,) = probed["streams"]
    assert [stream[key] for key in ("codec_name", "width", "height", "avg_frame_rate")] == ["h264", 1920, 1080, "24/1"]
    assert (float(probed["format"]["duration"]), int(probed["format"]["size"])) == (60, 250_001)
    assert [float(chapter["start_time"]) for chapter in probed["chapters"]] == [0, 20.5]
    packets = probed["packets"]
    assert [round(float(packet["pts_time"]) * 24) for packet in packets] == list(range(1440))
    assert [index for index, packet in enumerate(packets) if "K" in packet["flags"]] == list(range(0, 1440, 72))


@pytest.mark.parametrize("uses_magnet", [False, True])
@pytest.mark.parametrize("version", ["v1", "v2", "hybrid"])
def test_libtorrent_downloads_the_file(environment, synthetic_film, tmp_path, version, uses_magnet):
    swarm = environment.start_swarm(
        synthetic_film.path, torrent_version=version, piece_bytes=32768, throughput_ratio=1000, mean_session_s=1e9
    )
    assert download_torrent(swarm.torrent_path, tmp_path, uses_magnet) == synthetic_film.path.read_bytes()
    assert swarm.stop() == 0
    counters = swarm.get_counters()
    assert 0 <= counters["sent_bytes"] - counters["wasted_bytes"] - synthetic_film.path.stat().st_size < 16384


@pytest.mark.parametrize("size", [1, 16384, 40000, 65536, 65537])
def test_a_small_file_without_a_duration_is_served(environment, tmp_path, size):
    source_file = tmp_path / "notes é.txt"
    source_file.write_bytes(b"x" * size)
    swarm = environment.start_swarm(source_file, torrent_version="hybrid", duration_s=1, throughput_ratio=1e4)
    assert download_torrent(swarm.torrent_path, tmp_path / "output") == source_file.read_bytes()


def test_a_real_film_is_served_on_loopback_only(environment, sample_film, tmp_path):
    swarm = environment.start_swarm(sample_film.path, mean_session_s=1e9)
    assert swarm.wait_for_event("swarm_ready")["duration_s"] == pytest.approx(60, abs=0.1)
    assert download_torrent(swarm.torrent_path, tmp_path) == sample_film.path.read_bytes()
    addresses = {entry.laddr.ip for entry in psutil.Process(swarm.pid).connections() if entry.status == "LISTEN"}
    assert len(addresses) == 9 and all(address.startswith("127.") for address in addresses)


@pytest.mark.parametrize(
    "arguments, expected_message",
    [([], "--duration-s"), (["--piece-bytes", "20000"], "piece_bytes"), (["--rtt-ms", "9", "1"], "rtt_ms")],
)
def test_invalid_input_is_named(tmp_path, arguments, expected_message):
    (tmp_path / "source").write_text("no media")
    command = [get_binary("playhead-sim"), *"swarm source --peers 1 --throughput-ratio 1 --torrent-out out".split()]
    result = subprocess.run(command + arguments, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert result.returncode > 0 and expected_message in result.stderr
    assert not (tmp_path / "out").exists()
