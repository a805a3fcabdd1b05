"""Random calls of the library, each round followed by a host's fault, end with the right picture and sound."""

import random
import time

import pytest

from harness import wait_until
from harness.embedding_page import BROWSERS

TONES_HZ = {"audio-0": 440, "audio-1": 1000}
FAULT_DURATION_S = 5


def crash_host(host):
    host.kill()
    time.sleep(FAULT_DURATION_S)
    host.start()


def pause_host(host):
    host.pause()
    time.sleep(FAULT_DURATION_S)
    host.resume()


@pytest.mark.parametrize("seed, browser", list(enumerate(BROWSERS)))
def test_picture_and_sound_are_right_after_each_round(environment, host, release_film, open_page, seed, browser):
    generator = random.Random(seed)
    page = open_page(host, host.add_film(environment.start_swarm(release_film).torrent_path), browser)
    page.run_script("await startPlayer(); await waitForPlayback(0)")
    # Two rounds in a row share a target.
    targets_s = [target_s for target_s in generator.sample(range(10, 80), 2) for _ in range(2)]
    for index, (target_s, quality) in enumerate(
        zip(targets_s, generator.sample(["auto", "source", "480p", "360p"], 4))
    ):
        audio_track = f"audio-{(index + 1) % 2}"
        actions = [
            generator.choice([f"player.seek({target_s})", f"video.currentTime = {target_s}"]),
            f"player.selectQuality('{quality}')",
            f"player.selectAudioTrack('{audio_track}')",
            f"video.playbackRate = {generator.choice([0.0625 if browser == 'chromium' else 0.05, 0.5, 2])}",
            generator.choice(["video.pause()", "startPlayback()"]),
        ]
        generator.shuffle(actions)
        page.run_script("".join(f"{action}; await sleepFor({generator.choice([0, 0.1, 0.7])});" for action in actions))
        generator.choice([crash_host, pause_host])(host)
        position_s = page.run_script("video.playbackRate = 1; startPlayback(); return player.getStatus().positionS")
        assert target_s - 0.1 <= position_s <= target_s + 30, actions
        page.run_script(f"await waitForPlayback({position_s + 2})")
        # An analyser delays WebKitGTK's picture by a second for good, so it is attached only after the last round.
        if browser != "webkit" or index == len(targets_s) - 1:
            wait_until(
                lambda: page.run_script(f"return hasTone({TONES_HZ[audio_track]})"), f"the sound after {actions}"
            )
    assert page.run_script("return describePlayer()")["loadCount"] == 1
