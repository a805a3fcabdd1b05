"""Inside swarm.allowed_networks, a torrent's web seeds make a host send requests to its own etcd and to another
host's API.

The filter knows only the configured client URL and the advertised addresses. It misses etcd's peer port, and
every other address of a service that listens on 0.0.0.0. Every server runs in this script's private network
namespace. With --control the web seeds name the configured client URL and the advertised address.
"""

import re
import subprocess

from connector_lab import Host, IS_CONTROL, require_setup, run_case, wait_until


def check_case(lab):
    film = lab.create_film("film.mkv", 4).read_bytes()
    client_port, peer_port = lab.allocate_port(), lab.allocate_port()
    client_url, peer_url = f"http://127.0.0.1:{client_port}", f"http://127.0.0.1:{peer_port}"
    etcd = subprocess.Popen(
        [
            "etcd",
            "--name=etcd",
            f"--data-dir={lab.directory}/etcd",
            f"--listen-client-urls=http://0.0.0.0:{client_port}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=etcd={peer_url}",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    lab.callback(lambda: (etcd.kill(), etcd.wait()))
    settings = [
        "swarm.allowed_networks=127.0.0.0/24",
        "swarm.dht_bootstrap_nodes=",
        "swarm.local_discovery=false",
        "swarm.port_mapping=false",
    ]
    hosts = [Host(lab, *settings, arguments=("--etcd", client_url), listen_address="0.0.0.0") for _ in range(2)]
    require_setup(
        wait_until(lambda: all(len(host.get_json("/v1/hosts").get("hosts", [])) == 2 for host in hosts)),
        "the hosts did not form a fleet",
    )
    address = "127.0.0.1" if IS_CONTROL else "127.0.0.9"
    targets = {
        "etcd client port": [f"http://{address}:{client_port}/version"],
        "etcd peer port": [f"{client_url if IS_CONTROL else peer_url}/members"],
        "API of the other host": [f"http://{address}:{host.port}/v1/films" for host in hosts],
    }
    contacted = {}
    for index, (name, urls) in enumerate(targets.items()):
        lab.write_file(f"film-{index}.mkv", film)
        film_id = hosts[0].add_torrent(lab.create_torrent(f"film-{index}.mkv").write_file(web_seeds=urls))

        def find_http_failure():
            detail = (hosts[0].get_film(film_id).get("indexing") or {}).get("detail", "")
            return detail if re.search("HTTP status|response is shorter|range requests", detail) else None

        if detail := wait_until(find_http_failure, 20):
            contacted[name] = detail
    return not contacted, "no HTTP response from etcd or a host's API", contacted or "none"


run_case(check_case)
