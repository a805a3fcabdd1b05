"""A film's owner cannot connect to other hosts, but they can connect to it. --control cuts both directions."""

from fleet_lab import list_links, run_case
from owner_cut_case import measure_playback


def check_playback(lab, is_control):
    counts = measure_playback(lab, lambda owner: list_links([owner], lab.hosts, is_one_way=not is_control))
    return (
        not counts["stalled viewers"] and not counts["over_capacity"],
        "no stall and no over_capacity from 30 s after the cut, because five healthy hosts have spare encoders",
        dict(counts),
    )


run_case(check_playback)
