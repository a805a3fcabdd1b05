"""A host must stop sending a reply within 5 s of a revocation.

A client reads a keyframe interval of a plain link at 400 kB/s, and its member is revoked after 1 s. --control
reads the same number of bytes from an original link.
"""

import socket
import time
from urllib.parse import urlsplit

from access_lab import Host, IS_CONTROL, make_film, report_result, serve_film

host = Host()
film_id = host.add_film(serve_film(make_film(30, "10M", keyframe_interval_s=10)).torrent_path)
token = host.create_token("viewer", "--member", "ada")
url = (
    host.open_viewing(token, film_id, original=True)["file_url"]
    if IS_CONTROL
    else host.open_viewing(token, film_id, plain=True, rendition="source")["base_urls"][0] + "/source/interval-0.m4s"
)
connection = socket.socket()
connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
connection.connect(("127.0.0.1", host.port))
connection.sendall(
    f"GET {urlsplit(url).path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\nRange: bytes=0-11999999\r\n\r\n".encode()
)
assert connection.recv(4096).startswith(b"HTTP/1.1 206")
time.sleep(1)
assert host.call_admin("POST", "/v1/revocations", {"member": "ada"}).status == 200
revoked_at, late_byte_count = time.time(), 0
try:
    while data := connection.recv(40_000):
        late_byte_count += len(data) if time.time() > revoked_at + 6 else 0
        time.sleep(len(data) / 400_000)
except ConnectionError:
    pass
report_result(
    late_byte_count == 0,
    "no byte later than 6 s after the revocation",
    f"{late_byte_count} bytes, until {time.time() - revoked_at:.0f} s after it",
)
