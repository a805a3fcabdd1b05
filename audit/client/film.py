"""What viewers know about a film."""

import random
import re
from bisect import bisect_right
from itertools import accumulate

from audit.records import SOURCE_RENDITION, Json, is_transcode

# A playlist has six decimals for each duration.
ROUNDING_ERROR_S = 0.002


def list_stated_renditions(description: Json, popularity_rank: int) -> list[str]:
    """One transcode is never stated, only probed, so any encoding of it is a violation of P4."""
    names = [rendition["id"] for rendition in description["renditions"]]
    transcodes = list(filter(is_transcode, names))
    return [name for name in names if name != transcodes[(popularity_rank + 1) % len(transcodes)]] or names


class Film:
    def __init__(self, description: Json, media_playlist: str, popularity_rank: int) -> None:
        self.id: str = description["film_id"]
        self.profile: str = description["profile"]
        self.duration_s: float = description["duration_s"]
        entries = re.findall(r"^(#EXT-X-PLAYHEAD-SEEK-POINT\n)?#EXTINF:([\d.]+)", media_playlist, re.MULTILINE)
        self._segment_ends_s = list(accumulate(float(duration_s) for _, duration_s in entries))
        self.segment_count = len(entries)
        self.seek_points = [index for index, (tag, _) in enumerate(entries) if tag]
        self.video_renditions: list[str] = [rendition["id"] for rendition in description["renditions"]]
        self.audio_renditions: list[str] = [track["id"] for track in description["tracks"] if track["kind"] == "audio"]
        self.subtitle_renditions: list[str] = [
            track["id"] for track in description["tracks"] if track["kind"] == "subtitles"
        ]
        self.stated_renditions = list_stated_renditions(description, popularity_rank)

    def find_segment_index(self, position_s: float) -> int:
        return min(bisect_right(self._segment_ends_s, position_s + ROUNDING_ERROR_S), self.segment_count - 1)

    def get_segment_start_s(self, index: int) -> float:
        return self._segment_ends_s[index - 1] if index else 0

    def find_decoding_start(self, rendition: str, index: int) -> int:
        """Return the first segment that a player needs in order to show the one at index."""
        return self.seek_points[bisect_right(self.seek_points, index) - 1] if rendition == SOURCE_RENDITION else index

    def get_interval(self, number: int) -> tuple[int, int]:
        """Return the first segment of a keyframe interval, and that of the next."""
        return self.seek_points[number], [*self.seek_points, self.segment_count][number + 1]

    def describe_timeline(self) -> Json:
        starts_s = [self.get_segment_start_s(index) for index in range(self.segment_count + 1)]
        return {"film": self.id, "profile": self.profile, "segment_starts_s": starts_s, "seek_points": self.seek_points}

    def draw_position_s(self, generator: random.Random, remaining_s: float) -> float:
        """Return a position that is at least remaining_s before the end."""
        return generator.uniform(0, max(0, self.duration_s - remaining_s))
