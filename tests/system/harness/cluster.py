"""etcd, and the hosts that share it."""

import base64
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .host import Host
from .http import is_healthy
from .process import Json, Process, find_free_address, format_options, wait_until


class Etcd(Process):
    """A single etcd member, which keeps its address and data directory across restarts."""

    def __init__(self, directory: Path, name: str) -> None:
        self.url = f"http://{find_free_address()}"
        self.data_directory = directory / name
        peer_url = f"http://{find_free_address()}"
        options = {
            "data_dir": self.data_directory,
            "listen_client_urls": self.url,
            "advertise_client_urls": self.url,
            "listen_peer_urls": peer_url,
            "initial_advertise_peer_urls": peer_url,
            "initial_cluster": f"default={peer_url}",
        }
        super().__init__(["etcd", *format_options(options)], directory / f"{name}.log")

    def is_ready(self) -> bool:
        return is_healthy(f"{self.url}/health")


@dataclass
class Cluster:
    etcd: Etcd
    # The configuration of every host. A host that is started with it joins the cluster.
    config: Json
    hosts: list[Host] = field(default_factory=list)

    def wait_until_converged(self) -> None:
        """Wait until the membership of every running host has as many hosts as are running."""
        hosts = self.list_running_hosts()

        def has_converged(host: Host) -> bool:
            return [event["host_count"] for event in host.list_events("hosts_changed")][-1:] == [len(hosts)]

        wait_until(lambda: all(map(has_converged, hosts)), f"a membership of {len(hosts)} hosts")

    def list_running_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.is_running()]

    def add_film(self, torrent_path: Path) -> str:
        """Return the film id once every running host reports the film as ready."""
        first_host, *other_hosts = self.list_running_hosts()
        film_id = first_host.add_film(torrent_path)
        for host in other_hosts:
            host.wait_until_indexed(film_id)
        return film_id

    def find_host(self, base_url: str) -> Host:
        return next(host for host in self.hosts if base_url.startswith(f"{host.url}/"))

    def find_home(self, viewing_id: str) -> Host:
        """Return the host that a link's id names after its signature."""
        claims = base64.urlsafe_b64decode(viewing_id[32:] + "==")
        return next(host for host in self.hosts if host.address.encode() in claims)

    def list_events(self, name: str, /, **fields: Any) -> list[Json]:
        """Return the matching events of all hosts, sorted by time."""
        events = [event for host in self.hosts for event in host.list_events(name, **fields)]
        return sorted(events, key=lambda event: float(event["time"]))
