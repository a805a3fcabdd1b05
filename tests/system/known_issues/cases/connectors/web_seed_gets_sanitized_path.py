"""A film does not play from a correct web seed, because the host asks for libtorrent's sanitized path.

The first argument selects the case: long (a name of 248 bytes), mark (U+200E in the name), backslash, or v2 (a v2
torrent of a directory with one file). --control has a plain name in a v1 torrent.
"""

import sys
import urllib.parse

from connector_lab import Host, IS_CONTROL, run_case, start_web_seed


def check_case(lab):
    case = "control" if IS_CONTROL else sys.argv[1]
    name = {"long": "я" * 122, "mark": "film\u200e 2020", "backslash": "AC\\DC"}.get(case, "film")
    lab.create_film(f"release/{name}.mkv", 4)
    torrent, web_seed, host = (
        lab.create_torrent("release", "v2" if case == "v2" else "v1"),
        start_web_seed(lab),
        Host(lab),
    )
    state = host.wait_for_index(host.add_torrent(torrent.write_file(web_seeds=[web_seed.url])), 10)
    paths = {urllib.parse.unquote(path) for _, path, _ in web_seed.requests}
    return state == "ready", "state ready", f"state {state} after requests for {paths}"


run_case(check_case)
