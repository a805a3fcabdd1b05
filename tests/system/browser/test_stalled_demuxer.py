"""A browser that has its media and does not play it needs no restart if a seek helps."""

import pytest

# Until releaseResponses(), the last segment has arrived and its responses have not ended, as while it is being saved.
PLAY_UNTIL_LAST_FRAME = """
const fetchResponse = fetch;
const released = new Promise((resolve) => (window.releaseResponses = resolve));
await startPlayer({quality: "source", positionS: 100});
window.fetch = async (url, options) => {
    const response = await fetchResponse(url, options);
    const isLast = url.includes(`/${player.getStatus().film.segment_count - 1}.m4s`);
    const holdEnd = () => response.body.pipeThrough(new TransformStream({flush: () => released}));
    return isLast && response.ok ? new Response(holdEnd(), {headers: response.headers}) : response;
};
video.muted = false;
await waitForPlayback(100);
player.seek(119.97);
await waitUntil(({bufferedEndS}) => !video.seeking && bufferedEndS > 119.99);
await sleepFor(1);
"""


def test_firefox_ends_the_film_after_a_change_of_audio_track_at_its_last_frame(host, swarm, open_page):
    is_seeking, load_count = open_page(host, host.add_film(swarm.torrent_path), "firefox-esr").run_script(
        f"""{PLAY_UNTIL_LAST_FRAME}
        player.selectAudioTrack("audio-1");
        const isSeeking = video.seeking;
        await sleepFor(0.5);
        await waitUntil(({{bufferedEndS}}) => video.buffered.length > 0 && bufferedEndS > 119.99);
        await sleepFor(0.5);
        releaseResponses();
        await waitUntil(() => video.ended);
        return [isSeeking, describePlayer().loadCount];"""
    )
    assert (load_count, is_seeking) == (1, True)


@pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
def test_stall_that_a_seek_ends_causes_no_restart(host, swarm, open_page, browser):
    load_count = open_page(host, host.add_film(swarm.torrent_path), browser).run_script(
        """await startPlayer({quality: "source"});
        await waitForPlayback(0);
        const stallS = video.currentTime;
        Object.defineProperty(video, "currentTime", {configurable: true, value: stallS});
        for (const name of ["seeking", "loadstart"]) {
            video.addEventListener(name, () => delete video.currentTime, {capture: true});
        }
        await waitUntil(() => !video.seeking && video.currentTime > stallS + 1);
        return describePlayer().loadCount;"""
    )
    assert load_count == 1
