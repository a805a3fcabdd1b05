"""A tracker and simulated peers."""

from pathlib import Path
from typing import Any

from .process import Json, Process, format_options, get_binary

DEFAULT_OPTIONS = {"peers": 8, "throughput_ratio": 50, "piece_bytes": 65536, "rtt_ms": [5, 20]}


class Swarm(Process):
    """A `playhead-sim swarm` process. Each start writes a torrent file with a new tracker URL."""

    def __init__(self, directory: Path, name: str, source_file: Path, **options: Any) -> None:
        self.torrent_path = directory / f"{name}.torrent"
        arguments = format_options({**DEFAULT_OPTIONS, **options, "torrent_out": self.torrent_path})
        super().__init__([get_binary("playhead-sim"), "swarm", source_file, *arguments], directory / f"{name}.log")

    def spawn(self) -> None:
        self.torrent_path.unlink(missing_ok=True)
        super().spawn()

    def is_ready(self) -> bool:
        return self.torrent_path.exists()

    def get_counters(self) -> Json:
        """Return sent_bytes, wasted_bytes and connection_count: up to 1 s old while running, and exact after stop()."""
        return self.wait_for_event("swarm_counters")
