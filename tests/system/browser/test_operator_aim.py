"""A press on the operator page acts on what the operator saw, although others change the fleet meanwhile."""

import pytest

from harness import make_synthetic_film
from harness.browser import run_scenario


@pytest.fixture
def host(environment):
    return environment.start_host({"encoder.simulated_cost": "sleep", "owner.prefetch_whole_film": False})


@pytest.fixture
def film_ids(environment, host, tmp_path):
    films = [make_synthetic_film(tmp_path / f"{name}.mkv", duration_s=20, size_bytes=1_000_000) for name in "AB"]
    return [host.add_film(environment.start_swarm(film.path, throughput_ratio=50).torrent_path) for film in films]


@pytest.mark.parametrize("scenario", ["keepButtonsInPlace", "tapAfterRowsMove", "purgeUndeletedFilm"])
def test_press_on_a_phone(host, film_ids, scenario):
    run_scenario(f"operator_aim.{scenario}", host, None, device="phone", film_ids=film_ids)
