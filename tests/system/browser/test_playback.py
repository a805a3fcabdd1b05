"""Real browsers play a real film from real hosts. Most assertions are in web/tests/browser/scenarios."""

import pytest

from harness import run_command
from harness.browser import X264_CONFIG, get_host_pids, run_scenario


@pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
def test_seeks_and_switches_show_the_right_picture_sound_and_subtitles(host, film_id, browser):
    run_scenario("playback.playSeekAndSwitch", host, film_id, browser)


def test_late_init_segment_of_an_abandoned_rendition_does_not_stop_loading(host, film_id):
    run_scenario("playback.ignoreLateInitSegment", host, film_id)


def test_automatic_quality_follows_the_bandwidth(host, film_id):
    run_scenario("playback.adaptToBandwidth", host, film_id)


@pytest.mark.parametrize("killed_host_count", [1, 2])
def test_playback_and_seeks_continue_when_hosts_are_killed(cluster, swarm, killed_host_count):
    film_id = cluster.add_film(swarm.torrent_path)
    host_pids = get_host_pids(cluster)
    run_scenario(
        "playback.surviveHostFailure",
        cluster.hosts[0],
        film_id,
        host_pids=host_pids,
        killed_host_count=killed_host_count,
    )


def test_playback_continues_after_the_viewing_expires_or_is_closed(environment, swarm):
    viewing_expiry_s = 6
    host = environment.start_host(X264_CONFIG | {"edge.viewing_expiry_s": viewing_expiry_s})
    run_scenario(
        "playback.surviveSleepAndClose", host, host.add_film(swarm.torrent_path), viewing_expiry_s=viewing_expiry_s
    )


def test_player_falls_back_to_an_available_rendition(host, film_id):
    run_scenario("playback.fallBackUnderOverload", host, film_id)


def test_silent_ntsc_film_plays_through_a_damaged_range(environment, host):
    path = environment.directory / "damaged.mp4"
    arguments = "-v error -f lavfi -i testsrc2=size=640x360:rate=24000/1001:duration=15 -preset ultrafast -g 48"
    run_command("ffmpeg", *arguments.split(), path)
    content = path.read_bytes()
    intact_size = len(content) // 4
    path.write_bytes(content[:intact_size] + bytes(len(content) - 2 * intact_size) + content[-intact_size:])
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    played_ranges, times_s = run_scenario("playback.playToEnd", host, film_id)
    assert played_ranges[-1] == [0, 15], (played_ranges, times_s)
    assert {round(time_s) for time_s in times_s} == set(range(16))


def test_segments_that_cannot_be_made_are_skipped(host, film_id):
    assert run_scenario("playback.skipDamagedSegments", host, film_id) == [[110, 112], [116, 120]]


@pytest.mark.parametrize(
    "browser, rendition, message, resume_s",
    [
        ("chromium", "360p", "was skipped", 100),
        ("chromium", "audio-0", "audio track is damaged", 22),
        ("firefox-esr", "audio-0", "audio track is damaged", 22),
    ],
)
def test_long_damage_is_skipped_or_silent_with_a_notice(host, film_id, browser, rendition, message, resume_s):
    parameters = {"rendition": rendition, "message": message, "resume_s": resume_s}
    run_scenario("playback.playThroughLongDamage", host, film_id, browser, **parameters)


def test_seek_before_the_first_picture_plays(host, film_id):
    run_scenario("playback.seekBeforeFirstPicture", host, film_id)


def test_playback_continues_after_a_move_to_another_profile(host, film_id):
    run_scenario("playback.surviveProfileMove", host, film_id)


def test_late_subtitle_segment_does_not_delay_the_next(host, film_id):
    run_scenario("playback.skipLateSubtitleSegment", host, film_id)


@pytest.mark.parametrize("is_announced", [True, False])
def test_profile_move_is_followed_despite_errors_and_a_seek(host, film_id, is_announced):
    run_scenario("playback.followProfileMoveWithErrors", host, film_id, is_announced=is_announced)


def test_segment_that_the_sound_has_passed_is_given_up(host, film_id):
    run_scenario("playback.leavePassedSegment", host, film_id)
