"""Fail if a file in src/ includes a header of a later layer, or one from outside src/."""

import re
import sys
from pathlib import Path

LAYERS = ["core", "planner", "media", "store", "swarm", "encoder", "net", "cluster", "owner", "edge", "cli"]
SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def find_violations() -> list[str]:
    return [
        f"{path}: layer {layer} must not include {included}/"
        for index, layer in enumerate(LAYERS)
        for path in sorted((SOURCE_DIRECTORY / layer).rglob("*.[ch]pp"))
        for included in re.findall(r'^#include "([^/"]+)/', path.read_text(), re.MULTILINE)
        if included not in LAYERS[: index + 1]
    ]


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or 0)
