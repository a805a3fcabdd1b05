"""One member within every documented limit must not lock the others out of a host.

The member has 33 viewings with under 256 held requests each, which take all 8,192 connections. --control holds
8,000 requests.
"""

import collections
import resource
import socket
import time
from urllib.parse import urlsplit

from access_lab import Host, IS_CONTROL, make_film, report_result, send_request, serve_film, wait_until

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
host = Host()
film_id = host.add_film(serve_film(make_film(20)).torrent_path)
other_token, token = (host.create_token("viewer", "--member", name) for name in ("bob", "ada"))
saved_url = host.open_viewing(other_token, film_id)["base_urls"][0] + "/360p/0.m4s?generation=1"
wait_until(lambda: send_request("GET", saved_url).status == 200)
paths = [urlsplit(host.open_viewing(token, film_id)["base_urls"][0]).path for _ in range(33)]
connections = [
    socket.create_connection(("127.0.0.1", host.port), source_address=("127.14.0.9", 0))
    for _ in range(8000 if IS_CONTROL else 8192)
]
start = time.time()
for index, connection in enumerate(connections):
    connection.sendall(f"GET {paths[index % 33]}/360p/0.m4s?generation=2 HTTP/1.1\r\nHost: x\r\n\r\n".encode())
time.sleep(1)
codes = collections.Counter()
while time.time() < start + 6:
    codes["segment " + send_request("GET", saved_url).code] += 1
    codes["revocation " + host.call_admin("POST", "/v1/revocations", {"member": "carol"}).code] += 1
    time.sleep(0.25)
assert codes
report_result(
    all(code.endswith(" 200") for code in codes),
    "200 for another member's saved segment and for the operator",
    dict(codes),
)
