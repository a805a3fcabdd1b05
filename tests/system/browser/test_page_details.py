"""Gestures, layout and navigation of the pages, on one host with short films."""

import itertools

import pytest

from harness import run_command, wait_until
from harness.browser import X264_CONFIG, make_numbered_film, run_scenario
from harness.commands import get_output, run_on_host
from harness.local_films import vary_film
from harness.open_bugs import guard_setup, mark_open_bug

MIN_CUE_BRIGHTNESS = 128

unique_numbers = itertools.count()


@pytest.fixture(scope="module")
@guard_setup()
def host(module_environment):
    return module_environment.start_host(X264_CONFIG | {"owner.prepare_when_idle": False})


@pytest.fixture(scope="module")
@guard_setup()
def video(tmp_path_factory):
    """It has 60 s, and chapters at 0:00 and 0:30."""
    return make_numbered_film(tmp_path_factory.mktemp("film") / "film.mkv", 60, "640x360").read_bytes()


@pytest.fixture
def write_film(video, tmp_path, monkeypatch):
    """A function that writes a video that the host lacks, and returns its path."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))

    def write_video(name):
        (tmp_path / name).write_bytes(vary_film(video, next(unique_numbers)))
        return tmp_path / name

    return write_video


@guard_setup()
def add_film(host, path):
    return get_output(run_on_host(host, "add", path)).strip()


@pytest.fixture
def film_id(host, write_film):
    return add_film(host, write_film("Film.mkv"))


@guard_setup()
def observe_page(scenario, host, film_id, **parameters):
    token = host.make_token("viewer", "--member", f"member-{next(unique_numbers)}")
    return run_scenario(f"page_details.{scenario}", host, film_id, viewer_token=token, **parameters)


def test_rapid_taps_skip_after_the_first_has_revealed_the_controls(host, film_id):
    assert observe_page("tapHiddenSkipButton", host, film_id, device="phone") == 5


def test_cancelled_drag_leaves_the_position(host, film_id):
    offsets_s = observe_page("cancelDrag", host, film_id, device="phone")
    assert offsets_s == pytest.approx({"shown_offset_s": 0, "offset_after_tap_s": 0}, abs=1)


def test_replay_button_contains_its_label_on_a_phone(host, film_id):
    assert observe_page("measureReplayButton", host, film_id, device="phone") == 0


def test_chapter_just_before_a_whole_second_is_listed_at_that_second(host, write_film, tmp_path):
    (tmp_path / "chapters.txt").write_text(
        "CHAPTER01=00:00:00.000\nCHAPTER01NAME=A\nCHAPTER02=00:00:29.979\nCHAPTER02NAME=B\n"
    )
    path = tmp_path / "Chapters.mkv"
    run_command(
        "mkvmerge", "-q", "-o", path, "--chapters", tmp_path / "chapters.txt", "--no-chapters", write_film("a.mkv")
    )
    assert observe_page("listChapterTimes", host, add_film(host, path)) == ["0:00", "0:30"]


def test_episode_after_a_removed_one_starts_in_the_chosen_quality(host, write_film):
    first_id, second_id, third_id = (add_film(host, write_film(f"Show S01E0{number}.mkv")) for number in (1, 2, 3))
    started = observe_page("removeNextEpisode", host, first_id, next_film_id=second_id)
    assert started == {"film_id": third_id, "quality": "360p"}


def test_no_cue_stays_beside_a_failure(host, film_id):
    assert observe_page("measureCueAfterFailure", host, film_id) < MIN_CUE_BRIGHTNESS


@mark_open_bug("a cue is raised by the number of its line breaks, not of its wrapped lines")
def test_wrapped_cue_is_above_the_seek_bar_of_a_small_phone(host, write_film, tmp_path):
    text = "This cue has no line break, and it is so long that a small phone needs three lines to show all its words"
    (tmp_path / "Wrapped.fr.srt").write_text(f"1\n00:00:00,000 --> 00:00:50,000\n{text}\n")
    film_id = add_film(host, write_film("Wrapped.mkv"))
    with guard_setup():
        brightness = observe_page("measureWrappedCue", host, film_id, device="phone", cue_text=text)
        assert brightness["above"] >= MIN_CUE_BRIGHTNESS
    assert brightness["below"] < MIN_CUE_BRIGHTNESS


@mark_open_bug("an open menu has no entry in the browser's history")
def test_back_closes_an_open_menu_and_not_the_film(host, film_id):
    assert observe_page("goBackWithOpenMenu", host, film_id) == {"is_film_shown": True}


@mark_open_bug("a list does not restore its scroll position")
def test_list_shows_the_card_of_the_film_that_the_member_has_left(host, film_id):
    assert observe_page("navigateLongList", host, film_id)["is_left_card_visible"]


@mark_open_bug("the pager does not scroll")
def test_next_page_of_a_list_is_shown_from_its_start(host, film_id):
    assert observe_page("navigateLongList", host, film_id)["is_next_page_at_its_start"]


@mark_open_bug("the spatial navigation does not regard a select element as focusable")
def test_arrow_key_reaches_the_quality_of_a_new_device(host):
    assert observe_page("addPlayerOnPhone", host, None, device="phone")["control_below_name"] == "Quality"


@mark_open_bug("each URL is in a field of one line")
def test_url_of_a_new_device_is_whole_on_a_phone(host):
    assert observe_page("addPlayerOnPhone", host, None, device="phone")["hidden_url_width_px"] == 0


@mark_open_bug("the film's panel shows neither the poster nor a confirmation")
def test_replaced_poster_has_a_visible_result(host, film_id, tmp_path):
    poster_path = tmp_path / "poster.png"
    with guard_setup():
        run_command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "color=size=64x96", "-frames:v", "1", poster_path)
    signs = observe_page("replacePoster", host, film_id, poster_path=str(poster_path))
    assert signs["after"] != signs["before"]


@mark_open_bug("nothing aborts an upload when its session ends")
def test_sign_out_stops_an_upload(host, write_film):
    assert not observe_page("signOutDuringUpload", host, None, video_path=str(write_film("Upload.mkv")))


@mark_open_bug("the name is not trimmed")
def test_device_name_of_spaces_is_refused_or_replaced(host):
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'ada')}"}
    response = host.send_request("POST", "/v1/me/devices", None, headers=headers, json={"name": "   "})
    if response.status_code != 400:
        response.raise_for_status()
        assert response.json()["name"].strip()


@mark_open_bug("the operator's list compares the bytes of titles")
def test_operators_library_is_in_alphabetical_order(host, write_film):
    titles = ["Sorted apple", "Sorted Éclair", "Sorted Zebra"]
    for title in titles:
        add_film(host, write_film(f"{title}.mkv"))
    with guard_setup():
        listed_titles = [film["title"] for film in host.call_api("GET", "/v1/films?query=sorted")["films"]]
        assert sorted(listed_titles) == sorted(titles)
    assert listed_titles == titles


@mark_open_bug("a viewing that a reload has abandoned while it opened counts as waiting for an encoder")
def test_abandoned_viewing_of_source_does_not_blame_the_encoder(host, film_id):
    def list_causes():
        problems = host.call_api("GET", "/v1/health")["problems"]
        return [problem["cause"] for problem in problems if problem["film"] == film_id and problem["waiting_count"]]

    def has_playhead():
        return bool(host.call_api("GET", f"/v1/films/{film_id}/activity")["playheads"])

    with guard_setup():
        host.wait_until_recorded_as_kept(film_id)
        host.open_viewing(film_id, rendition="source")
        wait_until(has_playhead, "the viewing's playhead")
        [causes] = wait_until(
            lambda: [causes] if (causes := list_causes()) or not has_playhead() else None,
            "a problem or the viewing's expiry",
            timeout_s=120,
        )
    assert not any("encoder" in cause for cause in causes)
