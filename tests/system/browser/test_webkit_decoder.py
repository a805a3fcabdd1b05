"""The faults of GStreamer's H.264 decoder in WebKitGTK."""

import pytest


@pytest.mark.xfail(
    strict=False, reason="GStreamer 1.26 of Debian 13 can fail to decode the switch, or abort at a start"
)
def test_webkit_switches_from_the_source_without_a_restart(environment, host, release_film, open_page):
    page = open_page(host, host.add_film(environment.start_swarm(release_film).torrent_path), "webkit")
    for start_count in range(1, 4):
        status = page.run_script(
            """await startPlayer({positionS: 18, quality: "source"});
            await waitForPlayback(18);
            video.pause();
            player.seek(21);
            await sleepFor(0.8);
            player.selectQuality("360p");
            await sleepFor(2);
            startPlayback();
            await waitForPlayback(22);
            const status = describePlayer();
            player.destroy();
            return status;""",
            timeout_s=90,
        )
        assert status["loadCount"] == start_count
