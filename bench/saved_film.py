"""Starts a host that has saved segments of a synthetic film, for the benchmarks of the store."""

import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[1] / "tests/system"))

import harness  # noqa: E402

__all__ = ["RENDITION", "harness", "start_host_with_saved_film"]

RENDITION = "720p"


@contextmanager
def start_host_with_saved_film(
    segment_count: int, config: dict[str, Any]
) -> Iterator[tuple[harness.Environment, harness.Host, str]]:
    """Yield the environment, the host and the film id. The swarm is gone, and the host has restarted since encoding."""
    with tempfile.TemporaryDirectory() as directory, closing(harness.Environment(Path(directory))) as environment:
        film = harness.make_synthetic_film(environment.directory / "film.mkv", duration_s=2 * segment_count)
        swarm = environment.start_swarm(film.path, throughput_ratio=500)
        host = environment.start_host({"encoder.simulated_cost": "skip", "log_level": "info", **config})
        film_id = host.add_film(swarm.torrent_path)
        viewing = host.open_viewing(film_id, rendition=RENDITION)
        for index in range(segment_count):
            if index % 20 == 0:
                viewing.send_statement(position_s=2 * index)
            viewing.fetch_segment(index)
        swarm.kill()
        host.restart()
        yield environment, host, film_id
