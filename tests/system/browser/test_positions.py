"""The page starts where the member is, and replaces no position that it has not read."""

import pytest

from harness.browser import run_scenario


@pytest.mark.parametrize(
    "scenario", ["startFromOutdatedList", "waitForUnknownPosition", "replaceUnknownPosition", "pauseWhileOffline"]
)
def test_position(host, film_id, scenario):
    run_scenario(f"positions.{scenario}", host, film_id, viewer_token=host.make_token("viewer", "--member", "ada"))
