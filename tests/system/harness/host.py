"""One proxy host."""

import json
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
import requests

from .http import get_json, is_healthy, send_request
from .process import Json, Process, find_free_address, get_binary, run_command, wait_until
from .viewing import Viewing


class Host(Process):
    """A `playhead serve --loopback-only` process, which keeps its address and data directory across restarts.

    config maps dotted TOML keys to values, or to None for the default. It is written at each start, so changes apply
    after a restart.
    """

    def __init__(self, directory: Path, name: str, config: Json) -> None:
        self.config: Json = {
            "listen": find_free_address(),
            "data_dir": directory / name,
            "secret_file": directory / "secret",
            "log_level": "debug",
            "encoder.backend": "simulated",
            **config,
        }
        self.address: str = self.config["listen"]
        self.url = f"http://{self.address}"
        self.data_directory = Path(self.config["data_dir"])
        self.secret_file = Path(self.config["secret_file"])
        self.config_path = directory / f"{name}.toml"
        super().__init__(
            [get_binary("playhead"), "serve", "--config", self.config_path, "--loopback-only"],
            directory / f"{name}.log",
        )

    def spawn(self) -> None:
        settings = {key: value for key, value in self.config.items() if value is not None}
        lines = [f"{key} = {json.dumps(value, default=str, ensure_ascii=False)}\n" for key, value in settings.items()]
        self.config_path.write_text("".join(lines))
        super().spawn()

    def is_ready(self) -> bool:
        return is_healthy(f"{self.url}/healthz")

    def make_token(self, role: str, *arguments: str) -> str:
        output = run_command(
            get_binary("playhead"), "token", "--role", role, "--secret-file", self.secret_file, *arguments
        )
        return output.decode().strip()

    def send_request(self, method: str, path: str, role: str | None = "admin", **options: Any) -> requests.Response:
        """Send one request with a token for role, or with none."""
        if role:
            options["headers"] = {"Authorization": f"Bearer {self.make_token(role)}", **options.get("headers", {})}
        return send_request(method, self.url + path, **options)

    def call_api(self, method: str, path: str, role: str = "admin", **options: Any) -> Json:
        """Return the JSON body of a request that must succeed, after any retryable refusals."""

        def attempt_request() -> list[Json]:
            response = self.send_request(method, path, role, **options)
            return [] if response.status_code == 503 else [get_json(response)]

        return wait_until(attempt_request, f"{method} {path} to be accepted")[0]

    def post_torrent(self, torrent_path: Path) -> str:
        """Return the film id without waiting for the index."""
        headers = {"Content-Type": "application/x-bittorrent"}
        return str(self.call_api("POST", "/v1/films", data=torrent_path.read_bytes(), headers=headers)["film_id"])

    def wait_until_indexed(self, film_id: str) -> Json:
        """Return the film's description once this host reports it as ready or failed."""

        def get_indexed_film() -> Json | None:
            film: Json = self.send_request("GET", f"/v1/films/{film_id}").json()
            return film if film.get("state") in ("ready", "failed") else None

        return wait_until(get_indexed_film, f"film {film_id} to be indexed")

    def add_film(self, torrent_path: Path) -> str:
        """Return the film id once the film is ready."""
        film_id = self.post_torrent(torrent_path)
        film = self.wait_until_indexed(film_id)
        assert film["state"] == "ready", film
        return film_id

    def wait_until_recorded_as_kept(self, film_id: str) -> None:
        """Wait for `was_kept` in this host's catalogue, which follows the source state `kept` by a synced write."""

        def is_recorded() -> bool:
            entries = self.call_api("GET", "/v1/catalogue")["entries"]
            return any(entry["film"] == film_id and entry["record"]["was_kept"] for entry in entries)

        wait_until(is_recorded, f"film {film_id} to be recorded as kept")

    def open_viewing(self, film_id: str, position_s: float = 0, rendition: str = "360p") -> Viewing:
        body = {"film_id": film_id, "position_s": position_s, "rendition": rendition}
        return Viewing(self.call_api("POST", "/v1/viewings", "viewer", json=body), position_s, rendition)

    def get_worker_path(self) -> Path:
        return Path(self.command[0]).with_name("playhead-worker")

    def list_encoders(self) -> list[psutil.Process]:
        encoders = []
        for child in self.list_children():
            with suppress(psutil.NoSuchProcess):
                if child.cmdline()[1:2] == ["encode"]:
                    encoders.append(child)
        return encoders

    def list_segment_files(self) -> list[Path]:
        return sorted(path for path in (self.data_directory / "segments").rglob("*") if path.is_file())
