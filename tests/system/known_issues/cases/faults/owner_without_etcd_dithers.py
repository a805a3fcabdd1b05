"""A film's owner loses only its connection to etcd, and no viewer's statement changes.

The old owner and the runner-up then take turns on every encoder host for as long as the cut lasts. --control cuts
no link. --1080p plays the costlier rendition.
"""

import sys

from fleet_lab import list_links, run_case
from owner_cut_case import measure_playback


def check_placement(lab, is_control):
    counts = measure_playback(
        lab,
        lambda owner: [] if is_control else list_links([owner], lab.etcd),
        "1080p" if "--1080p" in sys.argv else "720p",
    )
    return (
        counts["runs dropped from another host's /v1/placement"] <= 10 and counts["run_dispatched"] <= 10,
        "from 30 to 120 s after the cut, each of the 10 runs changes its host at most once",
        dict(counts),
    )


run_case(check_placement)
