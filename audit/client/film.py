"""What viewers know about a film."""

import random

from audit.records import Json


class Film:
    """One of its video renditions is never stated, only probed, so any encoding of it is a violation of P4."""

    def __init__(self, description: Json, popularity_rank: int) -> None:
        self.id: str = description["film_id"]
        self.duration_s: float = description["duration_s"]
        self.segment_count: int = description["segment_count"]
        self._segment_duration_s: float = description["segment_duration_s"]
        self.video_renditions: list[str] = [rendition["id"] for rendition in description["renditions"]]
        self.audio_renditions: list[str] = [track["id"] for track in description["tracks"] if track["kind"] == "audio"]
        unstated = self.video_renditions[popularity_rank % len(self.video_renditions)]
        self.stated_renditions = [name for name in self.video_renditions if name != unstated] or [unstated]

    def find_segment_index(self, position_s: float) -> int:
        return min(int(position_s / self._segment_duration_s), self.segment_count - 1)

    def draw_position_s(self, generator: random.Random, remaining_s: float) -> float:
        """Return a position that is at least remaining_s before the end."""
        return generator.uniform(0, max(0, self.duration_s - remaining_s))
