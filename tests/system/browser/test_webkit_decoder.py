"""B-frames in WebKitGTK, whose demuxer can delay them, and whose decoder from GStreamer 1.26 on needs every frame."""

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


def test_webkit_shows_each_frame_of_a_source_with_b_frames_at_its_time(environment, host, tmp_path, open_page):
    film = make_numbered_film(tmp_path / "film.mkv", 40, "848x480", format_release_video(120))
    page = open_page(host, host.add_film(environment.start_swarm(film).torrent_path), "webkit")
    page.run_script('await startPlayer({quality: "source"}); await waitForPlayback(0); video.pause();')
    # Frames of each type in the first fragment, a seek point and the inside of a keyframe interval.
    for frame_number in (1, 2, 3, 4, 240, 371):
        page.run_script(
            f"""player.seek({frame_number + 0.5} / 24);
            await waitUntil(() => !video.seeking && Math.round(24 * readPictureS()) === {frame_number});"""
        )
