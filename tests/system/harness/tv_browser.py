"""The browser of an old TV: Qt WebEngine 5.15 is Chromium 87. Its only inputs are the keys of a remote control."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from .process import wait_until

CHROMIUM_FLAGS = "--no-sandbox --disable-gpu --no-proxy-server --autoplay-policy=no-user-gesture-required"
REMOTE_CONTROL_KEYS = ["Up", "Down", "Left", "Right", "Return"]


class TvBrowser:
    def __init__(self, url: str, directory: Path) -> None:
        self.log_path = directory / "tv-browser.log"
        variables = {
            "HOME": str(directory),
            "XDG_RUNTIME_DIR": str(directory),
            "QT_QPA_PLATFORM": "offscreen",
            "QT_QUICK_BACKEND": "software",
            "QTWEBENGINE_CHROMIUM_FLAGS": CHROMIUM_FLAGS,
        }
        with self.log_path.open("w") as log:
            self._process = subprocess.Popen(
                [sys.executable, "-P", Path(__file__).with_name("tv_browser_process.py"), url],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=os.environ | variables,
                text=True,
            )
        assert self._read_reply(), f"{url} did not load"

    def run_script(self, script: str) -> Any:
        return self._send_command("script", script)

    def wait_for(self, expression: str) -> Any:
        return wait_until(lambda: self.run_script(expression), expression)

    def press_key(self, key: str) -> None:
        """Return once the page has handled the key."""
        assert key in REMOTE_CONTROL_KEYS
        self.run_script("window.isKeyUp = false; addEventListener('keyup', () => (isKeyUp = true), {once: true})")
        self._send_command("key", key)
        self.wait_for("isKeyUp")

    def move_focus(self, key: str, selector: str, max_press_count: int = 12) -> None:
        """Press key until the focused element matches selector."""
        for _ in range(max_press_count):
            self.press_key(key)
            if self.run_script(f"document.activeElement.matches({json.dumps(selector)})"):
                return
        raise AssertionError(
            f"{key} led to {self.run_script('document.activeElement.outerHTML')[:200]}, not {selector}"
        )

    def save_screenshot(self, name: str) -> None:
        directory = os.environ.get("PLAYHEAD_SCREENSHOT_DIR", self.log_path.parent)
        assert self._send_command("screenshot", f"{directory}/{name}-tv.png")

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def _send_command(self, name: str, argument: str) -> Any:
        print(json.dumps([name, argument]), file=self._process.stdin, flush=True)
        return self._read_reply()

    def _read_reply(self) -> Any:
        assert self._process.stdout
        return json.loads(self._process.stdout.readline())
