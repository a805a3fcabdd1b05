"""Adding a torrent within the size limit must succeed or be refused, and must not hang.

The torrent, of 700 kB, lists 20,000 files with one name. --control gives them distinct names.
"""

import os

from access_lab import Host, IS_CONTROL, encode_bencode, report_result

FILE_COUNT, PIECE_SIZE = 20_000, 1 << 24
files = [{"length": 10**8, "path": ["Film.mkv"]}]
files += [{"length": 1000, "path": [f"note{index if IS_CONTROL else ''}.txt"]} for index in range(FILE_COUNT)]
piece_count = -(-sum(file["length"] for file in files) // PIECE_SIZE)
torrent = encode_bencode(
    {"info": {"name": "Film", "piece length": PIECE_SIZE, "pieces": os.urandom(20 * piece_count), "files": files}}
)
reply = Host().call_admin("POST", "/v1/films", torrent, timeout_s=120)
report_result(
    reply.status != 0 and reply.duration_s < 60,
    "a reply within 60 s",
    f"status {reply.code} after {reply.duration_s:.0f} s",
)
