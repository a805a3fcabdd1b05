"""Fail if a file in src/ includes a header of a later layer, of another directory of its layer, or outside src/."""

import re
import sys
from pathlib import Path

LAYERS = [
    {"core"},
    {"planner"},
    {"media"},
    {"store"},
    {"swarm"},
    {"encoder"},
    {"net"},
    {"cluster"},
    {"catalogue"},
    {"replication"},
    {"fleet"},
    {"members"},
    {"coordination"},
    {"library"},
    {"migration"},
    {"source"},
    {"indexing"},
    {"import"},
    {"jobs"},
    {"encoder_host", "film_owner", "edge"},
    {"cli"},
]
SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"


def find_violations() -> list[str]:
    layer_indexes = {directory: index for index, layer in enumerate(LAYERS) for directory in layer}
    return [
        f"{path}: {directory}/ must not include {included}/"
        for path in sorted(SOURCE_DIRECTORY.rglob("*.[ch]pp"))
        for directory in path.relative_to(SOURCE_DIRECTORY).parts[:1]
        for included in re.findall(r'^#include "([^/"]+)/', path.read_text(), re.MULTILINE)
        if included != directory and layer_indexes.get(included, len(LAYERS)) >= layer_indexes[directory]
    ]


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or 0)
