"""Local files to import, and the library's copies of them."""

import os
import struct
from collections.abc import Mapping
from pathlib import Path

from .host import Host
from .process import Json, Process, get_binary

READ_SIZE = 16 << 20
# The id of Matroska's Void element, and the marker of a size of eight bytes.
VOID_HEADER = b"\xec\x01"


def vary_film(content: bytes, number: int) -> bytes:
    """Return a playable Matroska file that differs for each number, and has the same size for all."""
    return content + VOID_HEADER + struct.pack(">Q", 8)[1:] + struct.pack(">Q", number)


def write_tree(directory: Path, files: Mapping[str, bytes]) -> Path:
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def list_films(host: Host) -> dict[str, Json]:
    """Return the films by title, in the order of the listing."""
    return {film["title"]: film for film in host.call_api("GET", "/v1/films?limit=1000")["films"]}


def read_film_files(host: Host, film_id: str) -> dict[str, bytes]:
    """Return what the library has of each file of a film, by its path below the torrent's directory."""
    contents = {}
    for file in host.call_api("GET", f"/v1/films/{film_id}/files")["files"]:
        parts = []
        for offset in range(0, file["size"], READ_SIZE):
            query = {"offset": offset, "size": min(READ_SIZE, file["size"] - offset)}
            response = host.send_request("GET", f"/v1/films/{film_id}/files/{file['file_index']}", params=query)
            assert response.ok, response.text
            parts.append(response.content)
        contents[file["path"].split("/", 1)[-1]] = b"".join(parts)
    return contents


def make_command(host: Host, server_url: str, log_path: Path, *arguments: str | Path) -> Process:
    """Return a `playhead` command that has not been started. Even as root, it obeys the permissions of files."""
    variables = [f"PLAYHEAD_TOKEN={host.make_token('admin')}", f"XDG_CACHE_HOME={log_path.parent / 'cache'}"]
    restriction = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    command = [*restriction, "env", *variables, get_binary("playhead"), *arguments, "--server", server_url]
    return Process(command, log_path)
