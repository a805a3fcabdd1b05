"""Runs Playhead's programs as real processes on loopback, and drives them through their public interfaces."""

from .cluster import Cluster, Etcd
from .environment import Environment
from .films import Film, make_sample_film, make_synthetic_film
from .host import Host
from .http import get_error_code, get_json, send_request
from .process import Process, find_free_address, get_binary, run_command, wait_until
from .swarm import Swarm
from .viewing import Viewing

__all__ = [
    "Cluster",
    "Environment",
    "Etcd",
    "Film",
    "Host",
    "Process",
    "Swarm",
    "Viewing",
    "find_free_address",
    "get_binary",
    "get_error_code",
    "get_json",
    "make_sample_film",
    "make_synthetic_film",
    "run_command",
    "send_request",
    "wait_until",
]
