"""GStreamer's H.264 decoder in WebKitGTK, which from release 1.26 on fails at a missing frame."""

from harness.browser import format_release_video, make_numbered_film


def test_webkit_switches_from_the_source_without_a_restart(environment, host, tmp_path, open_page):
    # GStreamer 1.26 can abort at the start of any video whose width is no multiple of 16.
    film = make_numbered_film(tmp_path / "film.mkv", 40, "848x480", format_release_video(120))
    page = open_page(host, host.add_film(environment.start_swarm(film).torrent_path), "webkit")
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
