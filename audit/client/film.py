"""What viewers know about a film."""

import random
import re
from bisect import bisect_right
from itertools import accumulate

from audit.records import Json


def list_stated_renditions(description: Json, popularity_rank: int) -> list[str]:
    """One video rendition is never stated, only probed, so any encoding of it is a violation of P4."""
    names = [rendition["id"] for rendition in description["renditions"]]
    unstated = names[popularity_rank % len(names)]
    return [name for name in names if name != unstated] or [unstated]


class Film:
    def __init__(self, description: Json, media_playlist: str, popularity_rank: int) -> None:
        self.id: str = description["film_id"]
        self.duration_s: float = description["duration_s"]
        durations_s = re.findall(r"^#EXTINF:([\d.]+)", media_playlist, re.MULTILINE)
        self._segment_ends_s = list(accumulate(map(float, durations_s)))
        self.segment_count = len(durations_s)
        self.video_renditions: list[str] = [rendition["id"] for rendition in description["renditions"]]
        self.audio_renditions: list[str] = [track["id"] for track in description["tracks"] if track["kind"] == "audio"]
        self.stated_renditions = list_stated_renditions(description, popularity_rank)

    def find_segment_index(self, position_s: float) -> int:
        return min(bisect_right(self._segment_ends_s, position_s), self.segment_count - 1)

    def draw_position_s(self, generator: random.Random, remaining_s: float) -> float:
        """Return a position that is at least remaining_s before the end."""
        return generator.uniform(0, max(0, self.duration_s - remaining_s))
