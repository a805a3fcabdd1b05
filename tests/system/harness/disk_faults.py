"""Faults in the system calls of one host, and what the host has on its disk."""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .host import Host
from .process import Json, wait_until


@contextmanager
def inject_fault(host: Host, calls: str, fault: str, paths: Iterable[Path] = ()) -> Iterator[None]:
    """Apply strace's `inject=calls:fault` to the host's calls on paths, or to all of them if there are no paths."""
    filters = [argument for path in paths for argument in ("-P", str(path))]
    command = ["strace", "-f", "-o", "/dev/null", "-p", str(host.pid), f"-etrace={calls}", f"-einject={calls}:{fault}"]
    log_path = host.log_path.with_suffix(".strace")
    with log_path.open("w") as log, subprocess.Popen([*command, *filters], stderr=log) as tracer:
        try:
            wait_until(lambda: "attached" in log_path.read_text(), "strace to attach")
            yield
        finally:
            tracer.kill()


def flip_bit(path: Path, offset: int, mask: int = 1) -> None:
    content = bytearray(path.read_bytes())
    content[offset] ^= mask
    path.write_bytes(content)


def list_chunk_files(hosts: Iterable[Host], film_id: str = "*") -> list[Path]:
    return [path for host in hosts for path in host.data_directory.glob(f"source-replicas/{film_id}/source*/*/*.seg")]


def get_source(host: Host, film_id: str) -> Json:
    return host.call_api("GET", f"/v1/films/{film_id}").get("source") or {}


def wait_for_state(host: Host, film_id: str, *states: str) -> Json:
    """Return the film's source status once it has one of states."""

    def get_matching_source() -> Json | None:
        source = get_source(host, film_id)
        return source if source.get("state") in states else None

    return wait_until(get_matching_source, f"{states}")
