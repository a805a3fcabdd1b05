"""Seeks and switches in a film whose keyframes are 1 to 10 s apart, with frames that show their index."""

import pytest

from harness.browser import list_keyframe_times, make_numbered_film, run_scenario
from harness.commands import get_output, run_on_host

DURATION_S = 120
KEYFRAMES = {"keyframe_times_s": list_keyframe_times(DURATION_S)}
QUALITIES = ["360p", "Original"]


@pytest.fixture
def numbered_film(release_film):
    return release_film


def prepare_renditions(host, film_id, *renditions):
    """With saved segments, a freeze is the player's fault even on a busy machine."""
    get_output(run_on_host(host, "prepare", film_id, *(f"--rendition={name}" for name in renditions)))


@pytest.mark.parametrize("quality, device", list(zip(QUALITIES, ["phone", "desktop"])))
def test_approximate_seek_starts_at_a_keyframe_that_the_seek_bar_shows(host, film_id, quality, device):
    run_scenario("seeking.seekApproximately", host, film_id, device=device, quality=quality, **KEYFRAMES)


@pytest.mark.parametrize("quality", QUALITIES)
def test_exact_seek_shows_the_frame_of_its_position(host, film_id, quality):
    run_scenario("seeking.seekExactly", host, film_id, quality=quality, **KEYFRAMES)


def test_seek_in_the_source_requests_its_video_first(host, film_id):
    """The first request gets the connection that has left slow start."""
    requests = run_scenario("seeking.listSeekRequests", host, film_id, quality="Original")
    assert requests == ["source", "playhead", "audio-0-source"]


def test_source_plays_by_default_and_switches_do_not_freeze(host, film_id):
    prepare_renditions(host, film_id, "360p", "source")
    run_scenario("seeking.switchToAndFromSource", host, film_id, **KEYFRAMES)


def test_picture_keeps_its_position_after_a_return_to_the_source(host, film_id):
    run_scenario("seeking.keepTimestampsAcrossSwitches", host, film_id)


@pytest.mark.parametrize("error", ["over_capacity", "hold_timeout"])
def test_refused_switch_does_not_freeze(host, film_id, error):
    prepare_renditions(host, film_id, "source")
    run_scenario("seeking.surviveRefusedSwitch", host, film_id, error=error)


@pytest.mark.parametrize("quality, offer", [("Auto", {}), ("480p", {"available_renditions": ["360p"]})])
def test_viewer_leaves_a_rendition_whose_encoder_cannot_keep_up(host, film_id, quality, offer):
    run_scenario("seeking.leaveSlowEncoder", host, film_id, quality=quality, offer=offer)


@pytest.mark.parametrize("quality, browser", list(zip(QUALITIES, ["firefox-esr", "chromium"])))
def test_seek_to_the_end_ends_the_film(host, film_id, quality, browser):
    run_scenario("seeking.seekToEnd", host, film_id, browser, quality=quality)


def test_seek_through_the_video_element_replaces_a_pending_one(host, film_id):
    run_scenario("seeking.replacePendingSeek", host, film_id)


def test_switch_and_seek_show_before_their_segment_has_arrived(host, film_id):
    run_scenario("seeking.playPartialSegment", host, film_id)


def test_exact_seek_on_a_slow_link_starts_with_a_transcode_and_moves_up(host, film_id):
    run_scenario("seeking.startWithTranscode", host, film_id)


def test_seek_into_a_peak_of_the_bit_rate_starts_with_a_transcode(host, film_id):
    run_scenario("seeking.avoidBitRatePeak", host, film_id)


@pytest.mark.parametrize("signal", ["refusal", "skip"])
def test_stretch_of_the_source_that_cannot_be_shown_plays_as_a_transcode(host, film_id, signal):
    run_scenario("seeking.leaveRefusedSource", host, film_id, signal=signal)


def test_segments_without_frames_lead_to_another_rendition_and_then_to_a_message(host, film_id):
    run_scenario("seeking.giveUpWithoutProgress", host, film_id)


def test_viewer_leaves_a_source_that_the_browser_fails_to_decode(host, film_id):
    run_scenario("seeking.leaveUndecodableSource", host, film_id)


@pytest.mark.parametrize(
    "video_options, expected_quality",
    [
        ("-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -b:v 300k -g 120", "Original"),
        ("-c:v libaom-av1 -usage realtime -cpu-used 8 -b:v 300k -g 120", "Original"),
        # Chromium decodes HEVC only with a GPU.
        ("-c:v libx265 -preset ultrafast -x265-params log-level=error:keyint=120:open-gop=0", "360p"),
    ],
    ids=["vp9", "av1", "hevc"],
)
def test_source_is_offered_only_if_the_browser_decodes_it(environment, host, tmp_path, video_options, expected_quality):
    path = make_numbered_film(tmp_path / "film.mkv", 20, "640x360", video_options)
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    assert "source" in [rendition["id"] for rendition in host.wait_until_indexed(film_id)["renditions"]]
    menu_items, quality = run_scenario("seeking.playSourceIfDecodable", host, film_id)
    assert (quality, "Original" in menu_items) == (expected_quality, expected_quality == "Original")
