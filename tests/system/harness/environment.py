"""The processes of one test."""

import secrets
import shutil
from pathlib import Path
from typing import Any, TypeVar

from .cluster import Cluster, Etcd
from .host import Host
from .process import Json, Process, get_binary
from .swarm import Swarm

ProcessT = TypeVar("ProcessT", bound=Process)


class Environment:
    """Starts processes with their files and a shared secret in directory. close() kills them all."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: list[Process] = []
        secret_file = directory / "secret"
        secret_file.touch(0o600)
        secret_file.write_text(secrets.token_hex(32) + "\n")

    def start_process(self, process: ProcessT) -> ProcessT:
        self.processes.append(process)
        process.start()
        return process

    def start_host(self, config: Json | None = None) -> Host:
        return self.start_process(Host(self.directory, self._make_name("host"), config or {}))

    def start_installed_host(self, config: Json) -> Host:
        """Start a host from a directory of its own, in which a test may replace the worker program."""
        host = Host(self.directory, self._make_name("host"), config)
        directory = self.directory / self._make_name("bin")
        directory.mkdir()
        host.command[0] = shutil.copy(get_binary("playhead"), directory)
        host.get_worker_path().symlink_to(get_binary("playhead-worker"))
        return self.start_process(host)

    def start_swarm(self, source_file: Path, **options: Any) -> Swarm:
        """options go to `playhead-sim swarm`, for example torrent_version="v2"."""
        return self.start_process(Swarm(self.directory, self._make_name("swarm"), source_file, **options))

    def start_cluster(self, host_count: int = 3, config: Json | None = None) -> Cluster:
        etcd = self.start_process(Etcd(self.directory, self._make_name("etcd")))
        cluster = Cluster(etcd, {"cluster.etcd": [etcd.url], **(config or {})})
        cluster.hosts = [self.start_host(cluster.config) for _ in range(host_count)]
        cluster.wait_until_converged()
        return cluster

    def close(self) -> None:
        for process in reversed(self.processes):
            process.kill()

    def _make_name(self, kind: str) -> str:
        return f"{kind}-{len(self.processes)}"
