"""The page starts where the member is, and stores only what the member has done."""

import pytest

from harness import run_command
from harness.browser import run_scenario


@pytest.mark.parametrize(
    "scenario",
    [
        "startFromOutdatedList",
        "waitForUnknownPosition",
        "replaceUnknownPosition",
        "pauseWhileOffline",
        "reconnectAfterLaterPosition",
    ],
)
def test_position(host, film_id, scenario):
    run_scenario(f"positions.{scenario}", host, film_id, viewer_token=host.make_token("viewer", "--member", "ada"))


def test_subtitles_that_follow_the_audio_are_no_choice(environment, host, numbered_film, tmp_path):
    path = tmp_path / "film.mkv"
    run_command("ffmpeg", "-v", "error", "-i", numbered_film, *"-map 0 -c copy -disposition:s:0 default".split(), path)
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=8).torrent_path)
    run_scenario("positions.chooseAudio", host, film_id, viewer_token=host.make_token("viewer", "--member", "ada"))
