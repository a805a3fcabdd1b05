"""The library in another site: the video element's own API, slow links and outages, in three browsers."""

from contextlib import closing

import psutil
import pytest

from harness import find_free_address, run_command, wait_until
from harness.browser import X264_CONFIG, make_numbered_film
from harness.commands import get_output, run_on_host
from harness.embedding_page import BROWSERS, SCRIPT_TIMEOUT_S
from harness.viewer_proxy import ViewerProxy

on_each_browser = pytest.mark.parametrize("browser", BROWSERS)


@pytest.fixture
def numbered_film(release_film):
    return release_film


@pytest.fixture
def proxy():
    with closing(ViewerProxy(find_free_address())) as instance:
        yield instance


@pytest.fixture
def host(environment, proxy):
    return environment.start_host(X264_CONFIG | {"listen": proxy.target_address, "public_url": proxy.url})


def test_second_seek_to_the_same_position_plays(host, film_id, open_page):
    open_page(host, film_id).run_script(
        """await startPlayer();
        await waitForPlayback(0);
        video.currentTime = 60;
        await waitForPlayback(65);
        player.selectAudioTrack("audio-1");
        await waitForPlayback(video.currentTime);
        video.currentTime = 60;
        await waitForPlayback(60);"""
    )


@on_each_browser
@pytest.mark.parametrize(
    "script",
    [
        "video.addEventListener('loadedmetadata', () => (video.currentTime = 90)); await startPlayer();",
        "await startPlayer({positionS: 10}); video.currentTime = 90;",
        "await startPlayer(); video.currentTime = 10; player.seek(90);",
    ],
    ids=["listener", "immediate", "replaced"],
)
def test_current_time_that_is_set_before_the_media_is_the_start(host, film_id, open_page, browser, script):
    open_page(host, film_id, browser).run_script(script + "await waitForPlayback(90)")


def test_webkit_shows_the_right_picture_after_seeks_on_a_limited_link(host, film_id, open_page, proxy):
    proxy.bytes_per_second = 2.5e6
    offsets_s = open_page(host, film_id, "webkit").run_script(
        """await startPlayer({quality: "480p"});
        await waitUntil(() => video.currentTime > 0.5);
        const offsetsS = [];
        for (const targetS of [100, 50, 10, 87, 44, 4]) {
          player.seek(targetS);
          await waitUntil(() => !video.seeking && video.currentTime > targetS + 0.3);
          offsetsS.push(readPictureS() - video.currentTime);
        }
        return offsetsS;"""
    )
    assert offsets_s == pytest.approx([0] * 6, abs=1)


def test_webkit_switches_between_codec_profiles_without_a_restart(host, film_id, open_page):
    status = open_page(host, film_id, "webkit").run_script(
        """await startPlayer({quality: "source"});
        await waitForPlayback(0);
        for (const quality of ["360p", "source"]) {
          player.selectQuality(quality);
          await waitUntil((status) => status.displayedRendition === quality);
          await waitForPlayback(video.currentTime);
        }
        return describePlayer();"""
    )
    assert status["loadCount"] == 1


def test_late_switch_is_abandoned_after_the_buffer_has_run_out(host, film_id, open_page, proxy):
    """The first three segments end at 2.9 s."""
    blocked_paths = [b"/360p/", b"/source/3."]

    def block_paths(block):
        if any(path in block for path in blocked_paths):
            raise ConnectionError

    proxy.on_request = block_paths
    page = open_page(host, film_id, "firefox-esr")
    page.run_script(
        """await startPlayer({quality: "source"});
        await waitUntil((status) => status.bufferedEndS > 2.8 && status.positionS > 0.5);
        video.pause();
        player.seek(0.8);
        await waitUntil(() => !video.seeking);
        player.selectQuality("360p");
        startPlayback();"""
    )
    blocked_paths.pop()
    page.run_script("await waitForPlayback(8)")


@pytest.mark.parametrize(
    "browser, script",
    [
        ("firefox-esr", "for (const rate of [0.05, 17]) { video.playbackRate = rate; await sleepFor(0.5); }"),
        ("chromium", "for (let rate = 1; rate < 2; rate += 0.002) { video.playbackRate = rate; await sleepFor(0); }"),
    ],
    ids=["out-of-range", "slider"],
)
def test_playback_rates_never_end_playback(host, film_id, open_page, browser, script):
    open_page(host, film_id, browser).run_script(
        f"await startPlayer(); await waitForPlayback(0); {script}"
        "video.playbackRate = 1; await waitForPlayback(video.currentTime + 1)"
    )


@on_each_browser
@pytest.mark.parametrize(
    "script",
    ["player.seek(999)", "video.pause(); player.seek(999)", "video.pause(); video.currentTime = 999"],
    ids=["playing", "paused", "element"],
)
def test_seek_to_the_end_shows_the_last_picture_and_ends(host, film_id, open_page, browser, script):
    open_page(host, film_id, browser).run_script(
        f"await startPlayer(); await waitForPlayback(0); {script};"
        "await waitUntil(() => video.ended && Math.abs(readPictureS() - 120) < 0.2)"
    )


def test_webkit_does_not_play_into_the_end_during_a_seek_to_it(host, film_id, open_page):
    events = open_page(host, film_id, "webkit").run_script(
        """await startPlayer();
        await waitForPlayback(0);
        const events = [];
        ["pause", "playing", "seeked"].forEach((name) => video.addEventListener(name, () => events.push(name)));
        player.seek(999);
        await waitUntil(() => video.ended && events.includes("seeked"));
        return events;"""
    )
    assert "pause" in events[: events.index("seeked")]


@pytest.mark.parametrize("earlier_rate", [1, 2])
def test_webkit_continues_at_the_position_and_rate_of_a_wait(host, film_id, open_page, earlier_rate):
    page = open_page(host, film_id, "webkit")
    page.run_script(
        f"""await startPlayer({{positionS: 20, quality: "source"}});
        await waitForPlayback(20);
        video.playbackRate = {earlier_rate};
        await sleepFor(0.1);
        player.selectAudioTrack("audio-1");
        await sleepFor(0.9);"""
    )
    host.pause()
    page.run_script("video.currentTime = 17; await sleepFor(2); video.playbackRate = 1; await sleepFor(2)")
    host.resume()
    elapsed_s = page.run_script(
        """await waitUntil(() => Math.abs(readPictureS() - 18.5) < 1.4);
        const startMs = performance.now() - 1000 * (readPictureS() - 17);
        await waitUntil(() => readPictureS() > 25);
        return (performance.now() - startMs) / 1000;"""
    )
    assert elapsed_s > 7


@pytest.mark.parametrize("should_resume", [False, True])
def test_webkit_applies_a_pause_during_a_seek(host, film_id, open_page, should_resume):
    page = open_page(host, film_id, "webkit")
    page.run_script("await startPlayer({quality: 'source'}); await waitForPlayback(0)")
    for _ in range(3):
        is_paused, target_s = page.run_script(
            f"""await waitUntil(({{positionS, bufferedEndS}}) => bufferedEndS > positionS + 8);
            const targetS = video.currentTime + 3;
            video.currentTime = targetS;
            await new Promise((resolve, reject) => {{
                video.addEventListener("seeking", resolve, {{once: true}});
                setTimeout(reject, 60_000, new Error("no seeking event within 60 s"));
            }});
            video.pause();
            {"startPlayback()" if should_resume else "await sleepFor(1)"};
            return [video.paused, targetS];""",
            timeout_s=90,
        )
        assert is_paused != should_resume
        page.run_script(f"if (video.paused) startPlayback(); await waitForPlayback({target_s + 1})", timeout_s=90)
    assert page.run_script("return describePlayer()")["loadCount"] == 1


def test_webkit_plays_on_after_a_pause_and_a_play_during_a_seek(host, film_id, open_page):
    page = open_page(host, film_id, "webkit")
    page.run_script("await startPlayer({quality: 'source'}); await waitForPlayback(0)")
    for target_s in 2 * list(range(2, 17)):
        page.run_script(
            f"""video.currentTime = {target_s};
            await new Promise((resolve) => video.addEventListener("seeking", resolve, {{once: true}}));
            video.pause();
            startPlayback();
            await waitForPlayback({target_s - 0.3});"""
        )


def test_webkit_ends_the_film_when_current_time_is_set_to_the_duration(host, film_id, open_page):
    position_s = open_page(host, film_id, "webkit").run_script(
        """await startPlayer({quality: "360p", positionS: 20});
        await waitForPlayback(20);
        video.currentTime = video.duration;
        await sleepFor(3);
        await waitUntil(({positionS}) => video.ended || positionS < 10);
        return player.getStatus().positionS;""",
        timeout_s=90,
    )
    assert position_s == pytest.approx(120, abs=0.1)


WITHOUT_COMPOSITING = pytest.param(
    False,
    marks=pytest.mark.xfail(strict=False, reason="without compositing, WebKitGTK can deadlock at a seek"),
)


@pytest.mark.parametrize("has_compositing", [True, WITHOUT_COMPOSITING])
def test_webkit_runs_scripts_after_many_seeks(host, film_id, open_page, monkeypatch, has_compositing):
    if not has_compositing:
        monkeypatch.setenv("WEBKIT_DISABLE_COMPOSITING_MODE", "1")
    page = open_page(host, film_id, "webkit")
    page.run_script(
        'await startPlayer({quality: "source"}); await waitForPlayback(0);',
        timeout_s=SCRIPT_TIMEOUT_S if has_compositing else 30,
    )
    for _ in range(10):
        page.run_script(
            """// While a script runs, the video sink waits for its repaint.
            const blockMainThread = () => { for (const endMs = performance.now() + 60; performance.now() < endMs; ); };
            const timer = setInterval(blockMainThread, 70);
            for (let index = 0; index < 4; index += 1) {
                video.playbackRate = 4 - 2 * (index % 2);
                player.selectAudioTrack(`audio-${index % 2}`);
                await sleepFor(0.1 * index);
                blockMainThread();
                video.currentTime = 3 + 7 * index;
                await sleepFor(0.2);
            }
            clearInterval(timer);""",
            timeout_s=30 if has_compositing else 15,
        )


def test_firefox_needs_no_restart_after_its_decoder_is_suspended(environment, host, film_id, open_page):
    page = open_page(host, film_id, "firefox-esr")
    page.run_script(
        """await startPlayer({quality: "source"});
        await waitForPlayback(0);
        await waitUntil(({bufferedEndS}) => bufferedEndS > 25);"""
    )
    children = psutil.Process(environment.processes[-1].pid).children(recursive=True)
    (decoder,) = (child for child in children if child.name() == "RDD Process")
    decoder.suspend()
    page.run_script("player.seek(20); player.selectAudioTrack('audio-1'); await sleepFor(9)")
    decoder.resume()
    assert page.run_script("await waitForPlayback(20); return describePlayer()")["loadCount"] == 1


@pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
def test_player_restarts_if_only_its_own_video_makes_no_progress(host, film_id, open_page, browser):
    """A restart at the longest timeout would take 30 s."""
    duration_s = open_page(host, film_id, browser).run_script(
        """await startPlayer({quality: "source"});
        await waitForPlayback(0);
        await waitUntil(({bufferedEndS}) => bufferedEndS > 25);
        Object.defineProperty(video, "currentTime", {value: video.currentTime, writable: true});
        const startMs = performance.now();
        await waitUntil(() => describePlayer().loadCount === 2);
        return (performance.now() - startMs) / 1000;"""
    )
    assert 5 < duration_s < 30


def test_webkit_starts_with_selected_subtitles(host, film_id, open_page):
    open_page(host, film_id, "webkit").run_script(
        """await startPlayer({tracks: {subtitleTrack: "subtitles-0"}});
        await waitForPlayback(0);
        await waitUntil(() => video.textTracks[0].activeCues?.length > 0);"""
    )


def test_webkit_keeps_the_cues_that_precede_the_first_picture(host, film_id, open_page):
    first_start_s, track_count = open_page(host, film_id, "webkit").run_script(
        """await startPlayer({tracks: {subtitleTrack: "subtitles-0"}});
        await waitForPlayback(0);
        await waitUntil(() => video.currentTime > 2 && video.textTracks[0].cues?.length > 0);
        const firstStartS = video.textTracks[0].cues[0].startTime;
        player.destroy();
        return [firstStartS, video.querySelectorAll("track").length];"""
    )
    assert first_start_s < 2 and track_count == 0


def test_webkit_plays_through_a_still_picture(environment, host, open_page, tmp_path):
    options = "-vf select='not(between(t,5,13))' -fps_mode vfr -preset veryfast -g 48 -c:a copy -sn"
    numbered, path = make_numbered_film(tmp_path / "numbered.mkv", 30, "640x360"), tmp_path / "film.mp4"
    run_command("ffmpeg", "-v", "error", "-i", numbered, *options.split(), path)
    open_page(host, host.add_film(environment.start_swarm(path).torrent_path), "webkit").run_script(
        """await startPlayer({quality: "source"});
        await waitUntil(() => !video.seeking && Math.abs(video.currentTime - 9) < 2);
        await waitForPlayback(13);"""
    )


def test_own_player_of_chromium_starts_a_plain_link_at_its_position(host, film_id, open_page):
    body = {"film_id": film_id, "rendition": "360p", "plain": True, "position_s": 20}
    link = host.call_api("POST", "/v1/viewings", json=body)["playlist_url"]
    picture_s = open_page(host, film_id).run_script(
        f"""video.crossOrigin = "anonymous";
        video.src = "{link}";
        await video.play();
        await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
        await sleepFor(1);
        return readPictureS();"""
    )
    assert 20 <= picture_s < 30


def test_webkit_switches_without_a_freeze_after_a_change_of_audio_track(host, film_id, open_page):
    freeze_s = open_page(host, film_id, "webkit").run_script(
        """await startPlayer({quality: "source"});
        await waitUntil(() => video.currentTime > 8);
        player.selectAudioTrack("audio-1");
        await waitUntil(() => video.currentTime > 11);
        player.selectQuality("360p");
        await waitUntil(({displayedRendition}) => displayedRendition === "360p");
        let [freezeS, changedAtS, previousPictureS] = [0, 0, NaN];
        for (const endS = video.currentTime + 7; video.currentTime < endS; await sleepFor(0.1)) {
          const pictureS = readPictureS();
          [changedAtS, previousPictureS] = [pictureS === previousPictureS ? changedAtS : video.currentTime, pictureS];
          freezeS = Math.max(freezeS, video.currentTime - changedAtS);
        }
        await waitUntil(() => Math.abs(readPictureS() - video.currentTime) < 0.5);
        return freezeS;"""
    )
    assert freeze_s < 4


def test_paused_seek_to_a_buffered_end_shows_the_last_picture(host, film_id, open_page):
    open_page(host, film_id).run_script(
        """await startPlayer({positionS: 110, quality: "source"});
        await waitUntil(({bufferedEndS}) => bufferedEndS > 119.9 && !video.seeking);
        video.pause();
        for (let index = 0; index < 6; index += 1) {
          player.seek(112);
          await waitUntil(() => !video.seeking && Math.abs(readPictureS() - 112) < 0.2);
          await sleepFor(0.3);
          player.seek(200);
          await waitUntil(() => video.ended && !video.seeking);
          await waitUntil(() => Math.abs(readPictureS() - 120) < 0.2);
        }"""
    )


@pytest.mark.parametrize("position_s", [1.1, 3, 7])
def test_webkit_starts_inside_the_first_keyframe_interval(environment, host, open_page, tmp_path, position_s):
    path = make_numbered_film(tmp_path / "film.mkv", 20, "854x480", "-c:v libx264 -preset ultrafast -bf 3 -g 240")
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=100).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "source"))
    load_count = open_page(host, film_id, "webkit").run_script(
        f"""await startPlayer({{positionS: {position_s}, quality: "source"}});
        await waitForPlayback({position_s});
        return describePlayer().loadCount;"""
    )
    assert load_count == 1


@pytest.mark.parametrize(
    "keyframe_interval_s",
    [
        10,
        pytest.param(30, marks=pytest.mark.xfail(strict=True, reason="B-frames span every buffered segment boundary")),
    ],
)
def test_switch_from_the_source_removes_no_frame(environment, host, open_page, tmp_path, keyframe_interval_s):
    options = f"-c:v libx264 -preset ultrafast -bf 7 -g {24 * keyframe_interval_s}"
    path = make_numbered_film(tmp_path / "film.mkv", 60, "640x360", options)
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=100).torrent_path)
    range_count = open_page(host, film_id).run_script(
        """await startPlayer({quality: "source"});
        video.pause();
        await waitUntil(({bufferedEndS}) => bufferedEndS > 15);
        player.selectQuality("360p");
        await waitUntil(() => performance.getEntriesByType("resource").some(({name}) => name.includes("360p/8.m4s")));
        return video.buffered.length;"""
    )
    assert range_count == 1


@pytest.mark.parametrize(
    "action, start_s, expected_s",
    [
        ("undefined", 5, 5),
        ("player.seek(5)", 0, 5),
        ("(video.currentTime = 5)", 0, 5),
        ("(video.currentTime = '5')", 0, 5),
        ("player.selectAudioTrack('audio-1')", 0, 0),
    ],
    ids=["none", "seek", "element", "string", "audio"],
)
def test_webkit_starts_at_its_position_after_an_action_before_the_first_frame(
    host, film_id, open_page, action, start_s, expected_s
):
    """Both defects are races, so it starts several times."""
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "source"))
    page = open_page(host, film_id, "webkit")
    for start_count in range(1, 9):
        position_s, load_count = page.run_script(
            f"""video.addEventListener("loadedmetadata", () => {action}, {{once: true}});
            await startPlayer({{positionS: {start_s}, quality: "source"}});
            const hasPicture = () => Math.abs(readPictureS() - video.currentTime) < 1;
            await waitUntil(() => !video.seeking && video.currentTime > 0.3 && hasPicture());
            const {{positionS, loadCount}} = describePlayer();
            player.destroy();
            return [positionS, loadCount];"""
        )
        assert position_s >= expected_s and load_count == start_count


def test_native_playback_has_the_selected_audio_in_a_browser_without_audio_tracks(host, film_id, open_page):
    page = open_page(host, film_id)
    page.run_script(
        """delete window.MediaSource;
        video.crossOrigin = "anonymous";
        await startPlayer({quality: "360p", positionS: 20, tracks: {audioTrack: "audio-1"}});
        await waitForPlayback(20);"""
    )
    wait_until(lambda: page.run_script("return hasTone(1000)"), "the tone of audio-1")
    page.run_script(
        """const positionS = video.currentTime;
        player.selectAudioTrack("audio-0");
        await waitUntil(() => describePlayer().loadCount === 2);
        await waitForPlayback(positionS);
        delete window.capturedStream;"""
    )
    wait_until(lambda: page.run_script("return hasTone(440)"), "the tone of audio-0")


def test_native_playback_keeps_a_current_time_that_is_set_while_its_next_link_opens(host, film_id, open_page):
    position_s = open_page(host, film_id).run_script(
        """delete window.MediaSource;
        video.crossOrigin = "anonymous";
        await startPlayer({quality: "360p", positionS: 20});
        await waitForPlayback(20);
        video.pause();
        const fetchOriginal = window.fetch;
        window.fetch = async (url, options) => {
            const response = await fetchOriginal(url, options);
            if (String(url).endsWith("/v1/viewings")) {
                video.currentTime = 70;
            }
            return response;
        };
        // `readyState` can rise before `loadedmetadata` is dispatched, at which the player applies its position.
        let hasLoaded = false;
        video.addEventListener("loadeddata", () => (hasLoaded = true));
        player.selectAudioTrack("audio-1");
        await waitUntil(() => hasLoaded);
        await waitUntil(() => describePlayer().loadCount === 2 && video.readyState >= video.HAVE_CURRENT_DATA);
        return video.currentTime;"""
    )
    assert position_s == pytest.approx(70, abs=0.1)


def test_native_playback_keeps_a_current_time_that_is_set_while_its_next_link_loads(host, film_id, open_page):
    position_s = open_page(host, film_id).run_script(
        """delete window.MediaSource;
        video.crossOrigin = "anonymous";
        await startPlayer({quality: "360p", positionS: 20});
        await waitForPlayback(20);
        video.pause();
        video.addEventListener("loadstart", () => (video.currentTime = 70), {once: true});
        // `readyState` can rise before `loadedmetadata` is dispatched, at which the player applies its position.
        let hasLoaded = false;
        video.addEventListener("loadeddata", () => (hasLoaded = true));
        player.selectAudioTrack("audio-1");
        await waitUntil(() => hasLoaded);
        await waitUntil(() => describePlayer().loadCount === 2 && video.readyState >= video.HAVE_CURRENT_DATA);
        return video.currentTime;"""
    )
    assert position_s == pytest.approx(70, abs=0.1)


def test_native_playback_fails_if_every_link_fails_just_after_its_start(host, film_id, open_page):
    """It tries three links in each of four sessions."""
    failure = open_page(host, film_id).run_script(
        """delete window.MediaSource;
        video.addEventListener("playing", () => setTimeout(() => video.dispatchEvent(new Event("error")), 100));
        await startPlayer({quality: "360p"});
        await waitUntil(({failure}) => failure || describePlayer().loadCount > 24);
        return player.getStatus().failure?.code;"""
    )
    assert failure == "playback_failed"
