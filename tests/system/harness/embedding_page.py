"""Opens web/tests/browser/embedding_page.js in a browser, and runs scripts in it. It needs no browser driver."""

import glob
import json
import os
import queue
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import psutil

from .environment import Environment
from .process import Process, run_command, wait_until

BROWSERS = ["chromium", "firefox-esr", "webkit"]
WEB_DIRECTORY = Path(__file__).parents[3] / "web"
SCRIPT_TIMEOUT_S = 400
POLL_TIMEOUT_S = 10
FIREFOX_PREFERENCES = {
    "media.autoplay.default": 0,
    "network.dns.disabled": True,
    "network.trr.mode": 5,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "network.proxy.type": 0,
    "browser.aboutwelcome.enabled": False,
    "browser.preonboarding.enabled": False,
    "datareporting.policy.dataSubmissionEnabled": False,
    "termsofuse.bypassNotification": True,
}
CHROMIUM_OPTIONS = (
    "--headless --disable-gpu --disable-quic --disable-component-update --no-first-run --no-proxy-server"
    " --disable-background-networking --disable-dev-shm-usage --autoplay-policy=no-user-gesture-required"
    " --remote-debugging-port=0"
)


def start_webkit_display(environment: Environment) -> list[str]:
    """Start an X server, and return the command prefix that runs WebKitGTK on it."""
    directory = environment.directory
    display = environment.start_process(
        Process(["Xvfb", "-displayfd", "1", "-nolisten", "tcp"], directory / "xvfb.log")
    )
    number = wait_until(lambda: [line for line in display.read_log().splitlines() if line.isdigit()], "a display")[0]
    variables = [f"HOME={directory}", f"XDG_RUNTIME_DIR={directory}"]
    return ["env", *variables, f"DISPLAY=:{number}"]


def prepare_browser(environment: Environment, browser: str) -> list[str]:
    """Return the command that starts browser with a new profile."""
    if browser == "webkit":
        return [
            *start_webkit_display(environment),
            glob.glob("/usr/lib/*/webkit*/MiniBrowser")[0],
            "--autoplay-policy=allow",
        ]
    profile = environment.directory / "browser"
    profile.mkdir()
    command = ["env", f"HOME={profile}", browser]
    if browser == "chromium":
        command += ["--no-sandbox"] if os.getuid() == 0 else []
        resolver_rules = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"
        return [*command, *CHROMIUM_OPTIONS.split(), resolver_rules, f"--user-data-dir={profile}"]
    lines = [f"user_pref({json.dumps(key)}, {json.dumps(value)});\n" for key, value in FIREFOX_PREFERENCES.items()]
    (profile / "user.js").write_text("".join(lines))
    return [*command, "--headless", "--no-remote", "--profile", str(profile)]


class EmbeddingPage(ThreadingHTTPServer):
    """Serves the page, which polls for scripts and returns their results."""

    def __init__(self, environment: Environment, browser: str, *browser_options: str) -> None:
        super().__init__(("127.0.0.1", 0), EmbeddingPageHandler)
        source = WEB_DIRECTORY / "tests/browser/embedding_page.js"
        options = ["--bundle", "--format=esm", "--log-level=error"]
        self.bundle = run_command(WEB_DIRECTORY / "node_modules/.bin/esbuild", source, *options)
        self.scripts: queue.Queue[str] = queue.Queue()
        self.replies: queue.Queue[dict[str, Any]] = queue.Queue()
        threading.Thread(target=self.serve_forever, daemon=True).start()
        command = [*prepare_browser(environment, browser), *browser_options, f"http://127.0.0.1:{self.server_port}/"]
        self._browser = environment.start_process(Process(command, environment.directory / "browser.log"))

    def run_script(self, script: str, timeout_s: float = SCRIPT_TIMEOUT_S) -> Any:
        """Return the result of script, the body of an async function. Neither it nor the page may throw."""
        self.scripts.put(script)
        reply = self.replies.get(timeout=timeout_s)
        assert "error" not in reply, reply["error"]
        return reply.get("value")

    def close(self) -> None:
        children = psutil.Process(self._browser.pid).children(recursive=True)
        self._browser.kill()
        for child in children:
            with suppress(psutil.NoSuchProcess):
                child.kill()
        self.shutdown()
        self.server_close()


class EmbeddingPageHandler(BaseHTTPRequestHandler):
    server: EmbeddingPage

    def do_GET(self) -> None:
        self._send_body(b"<!doctype html><body><script type=module>" + self.server.bundle + b"</script>")

    def do_POST(self) -> None:
        if (reply := json.loads(self.rfile.read(int(self.headers["Content-Length"])))) is not None:
            self.server.replies.put(reply)
        script = ""
        with suppress(queue.Empty):
            script = self.server.scripts.get(timeout=POLL_TIMEOUT_S)
        self._send_body(script.encode())

    def log_message(self, format: str, *arguments: Any) -> None:
        pass

    def _send_body(self, body: bytes) -> None:
        with suppress(ConnectionError):
            self.send_response(200)
            self.send_header("Content-Type", "text/html; charset=utf-8")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
