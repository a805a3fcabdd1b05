"""Real browsers play a real film from real hosts. The assertions on the page are in web/tests/browser/scenarios.js."""

import pytest

from harness import run_command
from harness.browser import make_numbered_film, run_scenario

TITLE = "Tōkyō 東京 Москва <img src=x onerror=alert(1)>"
CONFIG = {"encoder.backend": "x264"}


@pytest.fixture(scope="session")
def numbered_film(tmp_path_factory):
    return make_numbered_film(tmp_path_factory.mktemp("film") / f"{TITLE}.mkv", duration_s=120, size="854x480")


@pytest.fixture
def swarm(environment, numbered_film):
    return environment.start_swarm(numbered_film, throughput_ratio=4)


@pytest.fixture
def host(environment):
    return environment.start_host(CONFIG)


@pytest.fixture
def cluster(environment):
    return environment.start_cluster(config=CONFIG)


@pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
def test_seeks_and_switches_show_the_right_picture_sound_and_subtitles(host, film_id, browser):
    run_scenario("playSeekAndSwitch", host, film_id, browser)


def test_viewer_signs_in_searches_and_resumes_on_a_phone(host, film_id):
    run_scenario("signInSearchAndResume", host, film_id, title=TITLE)


def test_playback_recovers_from_bursts_of_seeks_and_switches(host, film_id):
    run_scenario("actInBursts", host, film_id, seed=1, burst_count=8)


def test_late_init_segment_of_an_abandoned_rendition_does_not_stop_loading(host, film_id):
    run_scenario("ignoreLateInitSegment", host, film_id)


def test_automatic_quality_follows_the_bandwidth(host, film_id):
    run_scenario("adaptToBandwidth", host, film_id)


@pytest.mark.parametrize("killed_host_count", [1, 2])
def test_playback_and_seeks_continue_when_hosts_are_killed(cluster, swarm, killed_host_count):
    film_id = cluster.add_film(swarm.torrent_path)
    host_pids = {host.url: host.pid for host in cluster.hosts}
    run_scenario(
        "surviveHostFailure", cluster.hosts[0], film_id, host_pids=host_pids, killed_host_count=killed_host_count
    )


def test_playback_continues_after_the_viewing_expires_or_is_closed(environment, swarm):
    viewing_expiry_s = 6
    host = environment.start_host(CONFIG | {"edge.viewing_expiry_s": viewing_expiry_s})
    run_scenario("surviveSleepAndClose", host, host.add_film(swarm.torrent_path), viewing_expiry_s=viewing_expiry_s)


def test_player_falls_back_to_an_available_rendition(host, film_id):
    run_scenario("fallBackUnderOverload", host, film_id)


def test_silent_ntsc_film_plays_past_a_damaged_range(environment, host):
    path = environment.directory / "damaged.mp4"
    arguments = "-v error -f lavfi -i testsrc2=size=640x360:rate=24000/1001:duration=15 -preset ultrafast -g 48"
    run_command("ffmpeg", *arguments.split(), path)
    content = path.read_bytes()
    intact_size = len(content) // 4
    path.write_bytes(content[:intact_size] + bytes(len(content) - 2 * intact_size) + content[-intact_size:])
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    (start_s, damage_start_s), *_, (damage_end_s, end_s) = run_scenario("playToEnd", host, film_id)
    assert (start_s, end_s) == (0, 15)
    assert 2 <= damage_start_s < damage_end_s <= 12


def test_operator_page_pages_and_searches_3000_hosts(host, film_id):
    run_scenario("browseLargeFleet", host, film_id)


def test_player_page_and_operator_page_explain_a_dead_swarm(environment, swarm):
    cluster = environment.start_cluster(config=CONFIG | {"owner.prefetch_whole_film": False})
    film_id = cluster.add_film(swarm.torrent_path)
    run_scenario("explainDeadSwarm", cluster.hosts[0], film_id, swarm_pid=swarm.pid, title=TITLE)


def test_stock_hls_js_plays_and_seeks_through_the_plain_link_with_one_encoder(environment, swarm):
    host = environment.start_host(CONFIG | {"encoder.budget": 1})
    film_id = host.add_film(swarm.torrent_path)
    viewing = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "plain": True})
    run_scenario("playPlainLink", host, film_id, playlist_url=viewing["playlist_url"])
