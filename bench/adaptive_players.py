"""hls.js, Shaka Player and GStreamer, playing in real time with their default settings."""

import itertools
import json
import subprocess
import sys
import time
from pathlib import Path
from threading import Thread
from typing import Any

from harness import wait_until

BROWSER_SCRIPT = Path(__file__).parents[1] / "web/tests/browser/play_stock.js"
COMMANDS: dict[str, list[str | Path]] = {
    "hls.js": ["node", BROWSER_SCRIPT, "hls.js"],
    "shaka": ["node", BROWSER_SCRIPT, "shaka"],
    "gstreamer": [sys.executable, Path(__file__).with_name("play_gstreamer.py")],
}
MIN_FREEZE_S = 0.4
# GStreamer seeks to the preceding keyframe.
MAX_SEEK_ERROR_S = 11


class AdaptivePlayer:
    """It plays url from its construction until close(). name is a key of COMMANDS."""

    def __init__(self, name: str, url: str, buffer_s: float = 0) -> None:
        """Unless buffer_s is 0, it limits the buffer of hls.js and Shaka."""
        self.errors: list[str] = []
        self._loading_time = time.monotonic()
        # The time, the position and the height at each change of the position.
        self._samples: list[tuple[float, float, int]] = []
        self._process = subprocess.Popen(
            [*COMMANDS[name], url, str(buffer_s)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        Thread(target=self._read_samples, daemon=True).start()

    def wait_until_playing(self) -> float:
        """Return the seconds from the start of loading until the position first advanced."""
        wait_until(lambda: len(self._samples) > 1 or self.errors, "the player to start")
        if self.errors:
            raise RuntimeError(f"the player failed: {self.errors}")
        return self._samples[1][0] - self._loading_time

    def seek(self, position_s: float) -> float:
        """Return the seconds until the position first advanced near position_s."""
        seek_time, sample_count = time.monotonic(), len(self._samples)

        def list_sample_times() -> list[float]:
            return [
                at for at, shown_s, _ in self._samples[sample_count:] if abs(shown_s - position_s) < MAX_SEEK_ERROR_S
            ]

        print(position_s, file=self._process.stdin, flush=True)
        wait_until(lambda: len(list_sample_times()) > 1, f"playback at {position_s} s")
        return list_sample_times()[1] - seek_time

    def get_position_s(self) -> float:
        return self._samples[-1][1]

    def list_freezes_s(self) -> list[float]:
        """Return the durations for which the position has stood still since its start, one in progress included."""
        times = [sample[0] for sample in self._samples[1:]] + [time.monotonic()]
        return [end - begin for begin, end in itertools.pairwise(times) if end - begin > MIN_FREEZE_S]

    def describe_freezes(self) -> list[tuple[float, str]]:
        """Return the monotonic time and a description of the start of playback and of each freeze that has ended."""
        return [(self._samples[1][0], "PLAYING")] + [
            (begin[0], f"FROZEN at {begin[1]:.1f} s for {end[0] - begin[0]:.1f} s")
            for begin, end in itertools.pairwise(self._samples[1:])
            if end[0] - begin[0] > MIN_FREEZE_S
        ]

    def list_heights(self) -> list[tuple[float, int]]:
        """Return the position and the picture's height at the start and at each change."""
        runs = itertools.groupby(self._samples, lambda sample: sample[2])
        return [(round(next(samples)[1], 1), height) for height, samples in runs]

    def close(self) -> None:
        assert self._process.stdin
        self._process.stdin.close()
        self._process.wait()

    def _read_samples(self) -> None:
        for line in self._process.stdout or []:
            sample: dict[str, Any] = json.loads(line)
            if "error" in sample:
                self.errors.append(sample["error"])
            elif "is_loading" in sample:
                self._loading_time = time.monotonic()
            elif not self._samples or sample["position_s"] != self._samples[-1][1]:
                self._samples.append((time.monotonic(), sample["position_s"], sample["height"]))
