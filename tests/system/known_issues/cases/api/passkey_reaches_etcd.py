"""URLs that may hold a passkey must stay out of etcd.

--control has only a hexadecimal passkey in the path of a magnet link's tracker.
"""

import os
import socket
import subprocess
import uuid
from urllib.parse import quote

from access_lab import Etcd, IS_CONTROL, encode_bencode, find_free_port, report_result, start_fleet

etcd = Etcd()
host = start_fleet(etcd.url, 2)[0]
listener = socket.create_server(("127.1.0.14", find_free_port()))
site = "http://%s:%d" % listener.getsockname()


def make_magnet(parameter, url):
    return {"magnet": f"magnet:?xt=urn:btih:{os.urandom(20).hex()}&{parameter}={quote(url, safe='')}"}


def make_torrent(fields):
    return encode_bencode(
        {"info": {"name": "Film.mkv", "length": 100_000, "piece length": 131072, "pieces": os.urandom(20)}, **fields}
    )


cases = {"magnet tr, hexadecimal": lambda key: make_magnet("tr", f"{site}/{key}/announce")}
if not IS_CONTROL:
    cases.update(
        {
            "magnet tr, UUID": lambda key: make_magnet("tr", f"{site}/{key}/announce"),
            "magnet xs": lambda key: make_magnet("xs", f"{site}/download.php?id=1&passkey={key}"),
            "announce beside announce-list": lambda key: make_torrent(
                {"announce": f"{site}/announce?passkey={key}", "announce-list": [[site + "/announce"]]}
            ),
        }
    )
passkeys = {name: str(uuid.uuid4()) if "UUID" in name else os.urandom(16).hex() for name in cases}
for name, make_body in cases.items():
    assert host.call_admin("POST", "/v1/films", make_body(passkeys[name])).status == 200
contents = subprocess.check_output(
    ["etcdctl", "--endpoints", etcd.url, "get", "--prefix", "/"], env={**os.environ, "ETCDCTL_API": "3"}
)
stored = [name for name, passkey in passkeys.items() if passkey.encode() in contents]
report_result(not stored, "no passkey in etcd", f"passkeys of {stored}")
