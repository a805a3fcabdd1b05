"""A member on the sofa: an old TV with a remote control, devices, series and progress that follows the member."""

import json
from contextlib import closing

import pytest

from harness import wait_until
from harness.browser import X264_CONFIG, make_numbered_film, run_scenario
from harness.releases import seed_release
from harness.tv_browser import TvBrowser

VIDEO = "document.querySelector('video')"
EPISODE_NUMBERS = [1, 2, 10]


def call_as_member(host, token, method, path, **options):
    return host.call_api(method, path, None, headers={"Authorization": f"Bearer {token}"}, **options)


@pytest.fixture
def token(host):
    return host.make_token("viewer", "--member", "ada")


@pytest.fixture
def episode_ids(environment, host, tmp_path):
    episode = make_numbered_film(tmp_path / "episode.mkv", duration_s=60, size="640x360").read_bytes()
    with seed_release(
        environment, "Show.S01", {f"Show.S01E{number}.mkv": episode for number in EPISODE_NUMBERS}
    ) as pack:
        host.post_torrent(pack.torrent_path)

        def list_ready_episodes():
            films = [film for film in host.call_api("GET", "/v1/films")["films"] if film["state"] == "ready"]
            return len(films) == len(EPISODE_NUMBERS) and {film["episode"]: film["film_id"] for film in films}

        yield wait_until(list_ready_episodes, "the episodes")


def test_old_tv_pairs_finds_a_film_and_plays_it_with_a_remote_control(host, film_id, token, tmp_path):
    with closing(TvBrowser(f"{host.url}/", tmp_path)) as tv:
        assert tv.run_script("[].findLast") is None, "the browser is not an old one"
        tv.wait_for("!!document.querySelector('.pairing button')")
        tv.move_focus("Down", ".pairing button")
        tv.press_key("Return")
        code = tv.wait_for("document.querySelector('.pairing-code')?.textContent")
        tv.wait_for("document.querySelector('.qr-code').naturalWidth > 0")
        tv.wait_for("document.querySelector('.pairing-code').getBoundingClientRect().bottom < innerHeight")
        tv.save_screenshot("pairing")
        device = call_as_member(host, token, "POST", "/v1/pairings/approve", json={"code": code})

        tv.wait_for("!!document.querySelector('.film-card')")
        tv.move_focus("Down", ".film-card")
        tv.move_focus("Up", "[type=search]")
        tv.move_focus("Down", f"[href='#film={film_id}']")
        tv.save_screenshot("films")
        tv.press_key("Return")
        tv.wait_for(f"{VIDEO}?.currentTime > 1 && {VIDEO}.getVideoPlaybackQuality().totalVideoFrames > 24")

        tv.press_key("Return")
        tv.wait_for(f"{VIDEO}.paused && document.activeElement.matches('[aria-label=Play]')")
        tv.move_focus("Right", "[aria-label=Subtitles]")
        for key in ["Return", "Down", "Return"]:
            tv.press_key(key)
        tv.wait_for(f"[...{VIDEO}.textTracks].some((track) => track.activeCues?.[0]?.text.startsWith('Subtitle'))")
        tv.move_focus("Up", "[aria-label=Position]")
        start_s = tv.run_script(f"{VIDEO}.currentTime")
        tv.press_key("Right")
        tv.wait_for(f"{VIDEO}.currentTime > {start_s + 4}")
        tv.save_screenshot("controls")
        tv.press_key("Return")
        tv.wait_for("getComputedStyle(document.querySelector('.controls')).visibility === 'hidden'")

        call_as_member(host, token, "DELETE", f"/v1/me/devices/{device['device_id']}")
        tv.wait_for("document.querySelector('.notice').textContent.includes('This device has been removed')")
    assert "Uncaught" not in tv.log_path.read_text()


def test_member_signs_in_a_tv_adds_a_player_and_removes_both(host, film_id):
    token = host.make_token("viewer", "--member", "Zoë Ж")
    run_scenario("sofa.manageDevices", host, film_id, device="phone", viewer_token=token)
    assert call_as_member(host, token, "GET", "/v1/me/devices")["devices"] == []


def test_next_episode_starts_with_the_same_languages(host, token, episode_ids):
    ordered_ids = [episode_ids[number] for number in EPISODE_NUMBERS]
    run_scenario("sofa.watchSeries", host, ordered_ids[0], viewer_token=token, episode_ids=ordered_ids)


def test_position_that_a_browser_holds_moves_to_the_fleet_and_to_another_browser(host, film_id, token):
    tracks = host.wait_until_indexed(film_id)["tracks"]
    stored_items = {
        f"playhead.v2.position.{film_id}.ada": "50",
        f"playhead.v2.tracks.{film_id}.ada": json.dumps({"audioTrack": tracks[1]["id"]}),
        f"playhead.v2.position.{film_id}.bob": "90",
    }
    run_scenario("sofa.continueInAnotherBrowser", host, film_id, viewer_token=token, stored_items=stored_items)


def test_seek_bar_shows_the_time_and_the_picture_under_the_pointer(environment, numbered_film):
    host = environment.start_host(X264_CONFIG | {"source.keep": None})
    film_id = host.add_film(environment.start_swarm(numbered_film, throughput_ratio=100).torrent_path)
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}").get("thumbnails"), "the film to be kept")
    run_scenario("sofa.previewPositions", host, film_id)
