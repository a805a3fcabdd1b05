"""The player page as a member uses it, at a desk and on a phone."""

import re
import shlex
import time
import unicodedata

import pytest

from harness import run_command, send_request, wait_until
from harness.browser import DEVICES, X264_CONFIG, get_host_pids, make_numbered_film, run_scenario
from harness.films import make_pgs_subtitles
from harness.seeders import write_torrent

on_each_device = pytest.mark.parametrize("device", DEVICES)


@on_each_device
def test_old_or_cut_link_is_explained_and_keeps_a_valid_sign_in(host, film_id, device):
    expired_token = host.make_token("viewer", "--lifetime-s", "1")
    time.sleep(2)
    run_scenario("member.signIn", host, film_id, device=device, expired_token=expired_token)


@on_each_device
def test_library_is_searched_and_says_why_a_film_is_not_ready(host, film_id, tmp_path, device):
    names = {"amelie": "Amélie", "l'avventura": "L’Avventura", "léon": unicodedata.normalize("NFD", "Léon")}
    titles = {}
    for query, name in names.items():
        (tmp_path / f"{name}.mkv").write_text(name)
        unshared_id = host.post_torrent(write_torrent(tmp_path / f"{name}.mkv"))
        titles[query] = host.call_api("GET", f"/v1/films/{unshared_id}")["title"]
    wait_until(lambda: host.send_request("GET", f"/v1/films/{film_id}/poster").ok, "the poster")
    run_scenario("member.browseLibrary", host, film_id, device=device, titles_by_query=titles)


@on_each_device
def test_another_host_lists_the_films_when_the_pages_host_dies(cluster, swarm, device):
    film_id = cluster.add_film(swarm.torrent_path)
    host_pids = get_host_pids(cluster)
    run_scenario("member.listFilmsAfterHostDies", cluster.hosts[0], film_id, device=device, host_pids=host_pids)


@on_each_device
@pytest.mark.parametrize(
    "scenario", ["resumeFilm", "showQualityOnScreen", "operateControls", "promptWhenAutoplayIsBlocked"]
)
def test_controls(host, film_id, device, scenario):
    run_scenario(f"member.{scenario}", host, film_id, device=device)


def test_buttons_and_subtitles_fit_a_phone_in_either_orientation(host, film_id):
    run_scenario("member.fitPhoneScreens", host, film_id, device="phone")


@on_each_device
def test_tracks_can_be_told_apart_and_forced_subtitles_are_on(environment, host, tmp_path, device):
    (tmp_path / "forced.srt").write_text("1\n00:00:00,000 --> 00:00:20,000\nForced line\n")
    numbered = make_numbered_film(tmp_path / "numbered.mkv", duration_s=20, size="640x360")
    options = (
        "-map 0:v -map 0:a -map 0:a:0 -map 0:s -map 0:s -map 1 -c copy"
        " -metadata:s:s:2 language=eng -disposition:s:2 forced"
    )
    path = tmp_path / "tracks.mkv"
    run_command("ffmpeg", "-v", "error", "-i", numbered, "-i", tmp_path / "forced.srt", *options.split(), path)
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    run_scenario("member.distinguishTracks", host, film_id, device=device)


@on_each_device
def test_bitmap_subtitles_are_drawn_over_the_picture(environment, host, tmp_path, device):
    numbered = make_numbered_film(tmp_path / "numbered.mkv", duration_s=40, size="640x360")
    (tmp_path / "cues.sup").write_bytes(make_pgs_subtitles(end_s=39))
    path = tmp_path / "bitmap.mkv"
    run_command("mkvmerge", "-q", "-o", path, "--no-subtitles", numbered, "--language", "0:eng", tmp_path / "cues.sup")
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    run_scenario("member.showBitmapSubtitles", host, film_id, device=device)


def test_viewer_who_leaves_during_a_wait_is_gone(environment, swarm):
    host = environment.start_host(X264_CONFIG | {"owner.prefetch_whole_film": False})
    film_id = host.add_film(swarm.torrent_path)
    run_scenario("member.leaveDuringWait", host, film_id, swarm_pid=swarm.pid)
    assert len({event["viewer"] for event in host.list_events("statement_accepted")}) == 1
    activity = host.call_api("GET", f"/v1/films/{film_id}/activity")
    assert (activity["playheads"], activity["runs"]) == ([], [])


def test_skips_and_pause_work_on_a_phone_during_a_wait(environment, swarm):
    host = environment.start_host(X264_CONFIG | {"owner.prefetch_whole_film": False})
    run_scenario("member.skipDuringWait", host, host.add_film(swarm.torrent_path), device="phone", swarm_pid=swarm.pid)


def test_members_who_share_a_browser_keep_their_own_progress(host, film_id):
    lifetimes_s = [("ana", 1000), ("ben", 1000), ("ana", 2000)]
    tokens = [host.make_token("viewer", "--member", name, "--lifetime-s", str(time_s)) for name, time_s in lifetimes_s]
    run_scenario("member.keepProgressPerMember", host, film_id, tokens=tokens)


def test_menu_and_link_dialog_leave_the_film_playing(host, film_id):
    run_scenario("member.closeMenuAndDialog", host, film_id)


@pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
def test_press_on_the_seek_bar_seeks_once_and_before_its_release(host, film_id, browser):
    run_scenario("member.seekOnPress", host, film_id, browser)


def test_revoked_member_is_told_so(host, film_id):
    token = host.make_token("viewer", "--member", "ana")
    run_scenario("member.explainRevocation", host, film_id, viewer_token=token, member="ana")


def test_error_that_ends_playback_keeps_the_position(host, film_id):
    run_scenario("member.keepPositionAfterFailure", host, film_id)


def test_sign_out_and_another_members_sign_in_reach_every_tab(host, film_id):
    tokens = [host.make_token("viewer", "--member", name) for name in ("ana", "ben")]
    run_scenario("member.signOutOfAllTabs", host, film_id, tokens=tokens)


def test_skips_past_the_end_do_not_restart_the_film_on_a_phone(host, film_id):
    run_scenario("member.skipPastEnd", host, film_id, device="phone")


@pytest.mark.parametrize("scenario", ["openBeforeDiscovery", "openBesidePausedHost", "signInAfterHostDies"])
def test_page_does_not_depend_on_its_own_host(cluster, swarm, scenario):
    film_id = cluster.add_film(swarm.torrent_path)
    run_scenario(f"member.{scenario}", cluster.hosts[0], film_id, host_pids=get_host_pids(cluster))


@pytest.mark.parametrize(
    "scenario, device",
    [
        ("pressCardTwice", "desktop"),
        ("pressCardTwice", "phone"),
        ("pressMenuItemTwice", "desktop"),
        ("pressMenuItemTwice", "landscape"),
    ],
)
def test_second_press_does_not_reach_what_the_first_has_uncovered(host, film_id, scenario, device):
    run_scenario(f"member.{scenario}", host, film_id, device=device)


def test_controls_of_a_phone_do_not_darken_the_subtitles(host, film_id):
    assert run_scenario("member.measureSubtitleBrightness", host, film_id, device="phone") >= 250


def test_sign_in_link_may_be_pasted_with_brackets_or_quotes(host, film_id):
    run_scenario("member.signInWithEnclosedLink", host, film_id)


def test_links_for_another_device_have_the_chosen_tracks(host, film_id):
    links = run_scenario("member.getLinksWithTracks", host, film_id)
    options = ["--no-config", "--no-ytdl", "--vo=null", "--ao=null", "--frames=1"]
    output = run_command(*shlex.split(links["command"]), *options, "--term-playing-msg=tracks ${=aid} ${=sid}")
    assert "tracks 2 1" in output.decode()
    link_file = send_request("GET", links["m3u_url"]).text
    assert re.findall(r"#EXTVLCOPT:(\w+-track=\d)", link_file) == ["audio-track=1", "sub-track=0"]
    assert "default_audio=audio-1&default_subtitles=subtitles-0" in links["stream_url"]
