"""Partitions among the hosts of one machine, which needs root. Each host's sockets have a group id of their own."""

import random
import subprocess

from audit.records import Recorder
from audit.schedule import SITE_COUNT, Phase
from audit.services.processes import enter_namespace

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 60_000
# From below the failure detector's second to above etcd's lease.
DURATIONS_S = (0.7, 3, 6, 12, 20)


def enter_private_network() -> None:
    """This process and its children get a loopback device and a firewall that no other program shares."""
    enter_namespace(CLONE_NEWNET, "network")
    subprocess.check_call("ip link set lo up".split())


def make_group_prefix(host_index: int) -> list[str]:
    return ["setpriv", "--regid", str(FIRST_GROUP_ID + host_index), "--clear-groups", "--pdeathsig", "keep"]


def format_rule(host_indexes: list[int], addresses: list[str]) -> str:
    group_ids = ", ".join(str(FIRST_GROUP_ID + index) for index in host_indexes)
    return f"meta skgid {{ {group_ids} }} ip daddr {{ {', '.join(item.split(':')[0] for item in addresses)} }} drop;"


def inject_partitions(
    recorder: Recorder, addresses: list[str], etcd_address: str, phase: Phase, interval_s: float, seed: int
) -> None:
    """Cut one host or one site off from the others, and mostly from etcd too. Clients still reach every host."""
    generator, indexes = random.Random(f"{seed}/partitions/{phase.start}"), range(len(addresses))
    recorder.sleep_until(phase.start)
    while (start := recorder.get_time() + generator.uniform(0, 2 * interval_s)) < phase.end - max(DURATIONS_S):
        first = generator.choice(indexes)
        side = generator.choice([[first], list(indexes[first % SITE_COUNT :: SITE_COUNT])])
        others, hosts = [index for index in indexes if index not in side], [addresses[index] for index in side]
        targets = [addresses[index] for index in others] + [etcd_address] * (generator.random() < 0.7)
        rules = format_rule(side, targets) + format_rule(others, hosts)
        recorder.sleep_until(start)
        table = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"
        subprocess.check_call(["nft", table])
        recorder.sleep_until(start + generator.choice(DURATIONS_S))
        subprocess.check_call(["nft", "delete table ip partition"])
        recorder.write_record("fault", kind="partition", hosts=hosts, start=start)
