"""Unsent responses are limited to 256 MiB, so one link's requests must not take gigabytes of a host's memory.

One plain link gets 150 simultaneous requests for a saved keyframe interval of 12.5 MB, and the client reads no
reply. --control sends them 100 ms apart.
"""

import os
import re
import socket
import time
from urllib.parse import urlsplit

from access_lab import Host, IS_CONTROL, make_film, report_result, send_request, serve_film, wait_until

host = Host()
film_id = host.add_film(serve_film(make_film(50, "10M", keyframe_interval_s=10)).torrent_path)
base_url = host.open_viewing(host.create_token("viewer"), film_id, plain=True, rendition="source")["base_urls"][0]
url = f"{base_url}/source/{os.environ.get('NAME', 'interval-0.m4s')}"
wait_until(lambda: send_request("GET", url).status == 200)
connections = [socket.create_connection(("127.0.0.1", host.port)) for _ in range(int(os.environ.get("N", 150)))]
for connection in connections:
    connection.sendall(f"GET {urlsplit(url).path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
    time.sleep(0.1 if IS_CONTROL else 0)
slowest_s = max(time.sleep(0.1) or send_request("GET", host.url + "/healthz").duration_s for _ in range(50))
peak_mb = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{host.process.pid}/status").read())[1]) // 1024
report_result(
    peak_mb < 1000,
    "a peak resident size below 1,000 MiB",
    f"{peak_mb} MiB; the slowest /healthz took {slowest_s:.1f} s",
)
