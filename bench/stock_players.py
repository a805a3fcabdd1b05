"""mpv and VLC without a display, playing in real time."""

import json
import os
import re
import socket
import subprocess
import time
from pathlib import Path
from queue import Queue
from threading import Thread
from typing import Any

from harness import Process, wait_until

EVENT_TIMEOUT_S = 60


class Mpv:
    """It is driven through its JSON IPC socket."""

    def __init__(self, directory: Path, settings: list[str]) -> None:
        """Each of settings is an option without its dashes, such as sid=no."""
        path = directory / "mpv.socket"
        path.unlink(missing_ok=True)
        defaults = f"no-config no-ytdl idle vo=null ao=null msg-level=all=warn input-ipc-server={path}".split()
        self._process = Process(["mpv", *(f"--{setting}" for setting in defaults + settings)], directory / "mpv.log")
        self._process.spawn()
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.settimeout(EVENT_TIMEOUT_S)
        wait_until(lambda: self._socket.connect_ex(str(path)) == 0, "mpv to listen")
        self._messages = map(json.loads, self._socket.makefile())

    def open_url(self, url: str, position_s: float) -> None:
        """Return once the first picture is shown."""
        self._run_command("set", "start", str(position_s))
        self._run_command("loadfile", url)
        self._wait_for_picture()

    def seek(self, position_s: float, is_exact: bool = True) -> None:
        """Return once the picture at position_s, or at the keyframe before it, is shown."""
        self._run_command("seek", position_s, "absolute+exact" if is_exact else "absolute+keyframes")
        self._wait_for_picture()

    def toggle_pause(self) -> None:
        self._run_command("cycle", "pause")

    def get_position_s(self) -> float:
        return float(self._run_command("get_property", "time-pos"))

    def play_until(self, end_time: float) -> float:
        """Return the stalled seconds."""
        start_time, start_s = time.monotonic(), self.get_position_s()
        time.sleep(max(0, end_time - start_time))
        return max(0, time.monotonic() - start_time - (self.get_position_s() - start_s))

    def close(self) -> None:
        self._socket.close()
        self._process.kill()

    def _run_command(self, *command: object) -> Any:
        self._socket.sendall(json.dumps({"command": command}).encode() + b"\n")
        reply = next(message for message in self._messages if "error" in message)
        if reply["error"] != "success":
            raise RuntimeError(f"mpv refused {command}: {reply}")
        return reply.get("data")

    def _wait_for_picture(self) -> None:
        # A playlist ends with the reason "redirect" once mpv has read its entries.
        messages = (message for message in self._messages if message.get("reason") != "redirect")
        event = next(message for message in messages if message.get("event") in ("playback-restart", "end-file"))
        if event["event"] == "end-file":
            raise RuntimeError(f"mpv stopped playing: {event}\n{self._process.read_log()[-2000:]}")


class Vlc:
    """It is driven through its command interface, and its debug log says when it shows a picture."""

    def __init__(self) -> None:
        # VLC refuses to run as root.
        launcher = "setpriv --reuid nobody --regid nogroup --clear-groups --reset-env" if os.getuid() == 0 else ""
        options = "-vv -I cli --aout dummy --vout dummy --no-dbus --ignore-config"
        self._process = subprocess.Popen(
            f"{launcher} vlc {options}".split(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self._lines: Queue[str] = Queue()
        Thread(target=lambda: list(map(self._lines.put, self._process.stderr or [])), daemon=True).start()

    def open_url(self, url: str, position_s: float) -> None:
        self._run_until_picture(f"add {url} :start-time={position_s}" if position_s else f"add {url}")

    def seek(self, position_s: float) -> None:
        self._run_until_picture(f"seek {round(position_s)}")

    def toggle_pause(self) -> None:
        print("pause", file=self._process.stdin, flush=True)

    def get_position_s(self) -> float | None:
        """Return whole seconds, or None if nothing is playing."""
        print("get_time", file=self._process.stdin, flush=True)
        replies = (re.fullmatch(r"(?:> )+(\d*)\s*", line) for line in self._process.stdout or [])
        seconds = next(reply[1] for reply in replies if reply)
        return float(seconds) if seconds else None

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _run_until_picture(self, command: str) -> None:
        while not self._lines.empty():
            self._lines.get()
        print(command, file=self._process.stdin, flush=True)
        while "Decoder wait done" not in self._lines.get(timeout=EVENT_TIMEOUT_S):
            pass
