"""Plays a link in a real player, which needs the real encoder's segments."""

import re
import subprocess
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from audit.client.balancer import LinkBalancer, remove_host
from audit.records import Recorder

# Each plays in real time, without a display or a sound device. "URL" is replaced.
PLAYER_COMMANDS = {
    "gstreamer": [
        "gst-launch-1.0",
        "-q",
        "playbin3",
        "uri=URL",
        "video-sink=fakevideosink",
        "audio-sink=fakeaudiosink",
    ],
    "mpv": "mpv --no-config --msg-level=all=error --vo=null --ao=null --demuxer-max-bytes=2MiB URL".split(),
}
FORWARDED_REQUEST_HEADERS = ("User-Agent", "Range", "Icy-MetaData", "Accept")
FORWARDED_REPLY_HEADERS = ("Content-Type", "Content-Range", "Location", "Retry-After", "Accept-Ranges")


def play_in_stock_player(recorder: Recorder, balancer: LinkBalancer, player: str, deadline: float) -> None:
    """The film lasts beyond deadline, so the player has no reason to exit."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            headers = {name: self.headers[name] for name in FORWARDED_REQUEST_HEADERS if name in self.headers}
            reply = balancer.forward_request(self.path, headers)
            # The pathways of content steering would lead past the balancer.
            content = (
                re.sub(rb"http://[^/]+(?=/v1/)", b"", reply.content)
                if reply.record["kind"] == "link_playlist"
                else reply.content
            )
            # The player may have given up the request.
            with suppress(OSError):
                self.send_response_only(reply.record["status"] or 502)
                for name in reply.headers.keys() & FORWARDED_REPLY_HEADERS:
                    self.send_header(
                        name, remove_host(reply.headers[name]) if name == "Location" else reply.headers[name]
                    )
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever).start()
        url = f"http://127.0.0.1:{server.server_port}{balancer.playlist_path}"
        command = [argument.replace("URL", url) for argument in PLAYER_COMMANDS[player]]
        start = recorder.get_time()
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=deadline - start, check=False)
            outcome = {"has_exited": True, "output": (result.stdout + result.stderr)[-500:]}
        except subprocess.TimeoutExpired:
            outcome = {"has_exited": False}
        finally:
            server.shutdown()
    recorder.write_record("playback", start=start, player=player, **outcome, **balancer.labels)
