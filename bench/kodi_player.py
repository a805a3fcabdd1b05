"""Kodi on a virtual display, driven through JSON-RPC.

Run it in a network namespace with only loopback, or it contacts its add-on repository.
"""

import fcntl
import json
import os
import socket
import subprocess
import time
import zlib
from pathlib import Path
from threading import Thread
from typing import Any

from harness import Process, find_free_address, wait_until

AUDIO_BYTES_PER_SECOND = 48000 * 2 * 2
AUDIO_BLOCK_SIZE = 4096


def consume_audio(path: Path) -> None:
    """Read the FIFO at path in real time. ALSA's null device would drain Kodi's audio queue at once."""
    with path.open("r+b", buffering=0) as fifo:
        fcntl.fcntl(fifo, fcntl.F_SETPIPE_SZ, AUDIO_BLOCK_SIZE)
        due_time = 0.0
        while block := fifo.read(AUDIO_BLOCK_SIZE):
            due_time = max(due_time, time.monotonic() - 0.1) + len(block) / AUDIO_BYTES_PER_SECOND
            time.sleep(max(due_time - time.monotonic(), 0))


class Kodi:
    def __init__(self, directory: Path) -> None:
        """directory becomes its home. Its log is .kodi/temp/kodi.log there."""
        self._port = int(find_free_address().split(":")[1])
        settings = directory / ".kodi/userdata/advancedsettings.xml"
        settings.parent.mkdir(parents=True, exist_ok=True)
        settings.write_text(f"<advancedsettings><jsonrpc><tcpport>{self._port}</tcpport></jsonrpc></advancedsettings>")
        audio_path = directory / "audio.fifo"
        audio_path.unlink(missing_ok=True)
        os.mkfifo(audio_path)
        (directory / ".asoundrc").write_text(
            f'pcm.fifo {{ type file slave.pcm null file "{audio_path}" format raw }}\n'
            "pcm.!default { type plug slave { pcm fifo format S16_LE rate 48000 channels 2 } }\n"
        )
        Thread(target=consume_audio, args=(audio_path,), daemon=True).start()
        self._screen_path = directory / "Xvfb_screen0"
        command = f"Xvfb -displayfd 1 -screen 0 640x360x24 -nolisten tcp -nolisten unix -fbdir {directory}"
        self._display = subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        assert self._display.stdout
        (program,) = Path("/usr/lib").glob("*/kodi/kodi.bin")
        variables = {
            "PATH": os.environ["PATH"],
            "HOME": directory,
            "DISPLAY": ":" + self._display.stdout.readline().strip(),
            "KODI_AE_SINK": "ALSA",
            "DBUS_SYSTEM_BUS_ADDRESS": "disabled:",
            "DBUS_SESSION_BUS_ADDRESS": "disabled:",
        }
        assignments = [f"{name}={value}" for name, value in variables.items()]
        self._process = Process(["env", "-i", *assignments, program, "--windowing=x11"], directory / "kodi.out")
        self._process.spawn()
        wait_until(lambda: bool(self.call_method("GUI.GetProperties", properties=["currentwindow"])), "Kodi to start")

    def open_url(self, url: str) -> None:
        self.call_method("Player.Open", item={"file": url})
        wait_until(self.get_position_s, "Kodi to play")

    def seek(self, position_s: int) -> None:
        self.call_method(
            "Player.Seek", playerid=1, value={"time": {"minutes": position_s // 60, "seconds": position_s % 60}}
        )

    def get_position_s(self) -> float | None:
        """Return None if nothing is playing."""
        result = self.call_method("Player.GetProperties", playerid=1, properties=["time"])
        if not result or not self.call_method("Player.GetActivePlayers"):
            return None
        clock = result["time"]
        return float(3600 * clock["hours"] + 60 * clock["minutes"] + clock["seconds"] + clock["milliseconds"] / 1000)

    def compute_screen_checksum(self) -> int:
        """The picture moves on while Kodi's position stands still, because the thread that reads also reports that."""
        return zlib.crc32(self._screen_path.read_bytes())

    def call_method(self, method: str, **parameters: Any) -> Any:
        """Return the result, or None after an error."""
        try:
            with socket.create_connection(("127.0.0.1", self._port), timeout=10) as connection:
                connection.sendall(
                    json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
                )
                while text := connection.recv(1 << 16).decode():
                    # Notifications can precede the reply.
                    while text:
                        message, end = json.JSONDecoder().raw_decode(text)
                        if "id" in message:
                            return message.get("result")
                        text = text[end:]
        except (OSError, ValueError):
            pass
        return None

    def close(self) -> None:
        self._process.kill()
        self._display.terminate()
        self._display.wait()
