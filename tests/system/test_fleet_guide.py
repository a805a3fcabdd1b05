"""The commands of docs/fleet.md set up a fleet. Each machine is a directory and a loopback address."""

import os
import re
import signal
from pathlib import Path

from harness import Process, Viewing, find_free_address, get_binary, get_json, send_request, wait_until

PROJECT_DIRECTORY = Path(__file__).parents[2]

# The machines' programs that are not the project's. /etc and /var are below the machine's directory, and a service is a
# background process of the guide's session.
STAND_INS = {
    "ssh": r"""
        cd "$MACHINES/${1#root@}"
        relocate() { sed -E "s#/(etc|var)/#$PWD&#g; s/--owner playhead//"; }
        relocate | bash -ec "$(echo "$2" | relocate)"
    """,
    "scp": 'target=${2#root@}; cp "$1" "$MACHINES/${target/://}"',
    "apt-get": """
        case "${*: -1}" in
          etcd-server) mkdir -p etc/default var/lib/etcd ;;
          *.deb) test -e "${*: -1}"; mkdir -p etc/playhead var/lib/playhead ;;
        esac
    """,
    "systemctl": r"""
        case "${*: -1}" in
          etcd) set -a; . etc/default/etcd; etcd &>etcd.log & ;;
          playhead) $(sed -n "s#^ExecStart=/usr/bin/##; T; s# /etc/# etc/#p" "$UNIT") --loopback-only &>host.log & ;;
        esac
    """,
}


def test_fleet_is_set_up_by_copying_the_commands(environment, sample_film, tmp_path):
    section = (PROJECT_DIRECTORY / "docs/fleet.md").read_text().split("\n## ")[1]
    script = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
    for example_address in set(re.findall(r"10\.0\.0\.\d+", script)):
        address = find_free_address().split(":")[0]
        script = script.replace(example_address, address)
        (tmp_path / address).mkdir()
    for directory in ("bin", "build", "dist"):
        (tmp_path / directory).mkdir()
    for name, body in STAND_INS.items():
        (tmp_path / "bin" / name).write_text(f"#!/bin/bash -e\n{body}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    (tmp_path / "build/bin").symlink_to(get_binary("playhead").parent)
    (tmp_path / "dist/playhead_0.4.0_amd64.deb").touch()
    (tmp_path / "film.torrent").symlink_to(environment.start_swarm(sample_film.path).torrent_path)
    variables = [
        f"PATH={tmp_path}/bin:{tmp_path}/build/bin:{os.environ['PATH']}",
        f"MACHINES={tmp_path}",
        f"UNIT={PROJECT_DIRECTORY}/packaging/playhead.service",
    ]
    command = ["setsid", "env", "--chdir", tmp_path, *variables, "bash", "-ec", script]
    session = environment.start_process(Process(command, tmp_path / "session.log"))
    try:
        wait_until(lambda: not session.is_running(), "the commands to finish")
        links = re.search(r"^(\S+)/operator#token=(\S+)\n\S+/#token=(\S+)$", session.read_log(), re.MULTILINE)
        assert links, session.read_log()

        def call_api(method, path, token, **options):
            return get_json(
                send_request(method, links[1] + path, headers={"Authorization": f"Bearer {token}"}, **options)
            )

        wait_until(lambda: call_api("GET", "/v1/health", links[2])["counts"]["etcd_connected"] == 3, "three hosts")
        for address in re.search(r"^ETCD_MACHINES=\"(.*)\"", script, re.MULTILINE)[1].split():
            refusal = send_request(
                "POST", f"http://{address}:2379/v3/kv/range", json={"key": "AA==", "range_end": "AA=="}
            )
            assert "user name is empty" in refusal.text
        (film,) = call_api("GET", "/v1/films", links[3])["films"]
        opened = call_api("POST", "/v1/viewings", links[3], json={"film_id": film["film_id"], "rendition": "360p"})
        assert Viewing(opened, 0, "360p").fetch_segment(0) == sample_film.compute_reference("360p", 0)
    finally:
        os.killpg(session.pid, signal.SIGKILL)
