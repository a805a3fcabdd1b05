#!/usr/bin/python3
"""Compare the proxy with nginx under wrk, on the same saved segments and cores."""

import argparse
import os
import re
import statistics
from pathlib import Path

from saved_film import RENDITION, harness, start_host_with_saved_film

NGINX_CONFIG = """
daemon off; worker_processes {worker_count}; pid {directory}/nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000;
  server {{ listen {address} reuseport; root {root}; }}
}}
"""

WRK_SCRIPT = """
local thread_count = 0
function setup(thread) thread_count = thread_count + 1; thread:set("seed", thread_count) end
function init(arguments) math.randomseed(seed); segment_count, suffix = tonumber(arguments[1]), arguments[2] end
function request() return wrk.format(nil, wrk.path .. math.random(0, segment_count - 1) .. suffix) end
"""


def parse_arguments() -> argparse.Namespace:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--server-cores", type=int, nargs="+", default=cores[:4], help="the cores of either server")
    parser.add_argument("--client-cores", type=int, nargs="+", default=cores[-4:], help="the cores of wrk")
    parser.add_argument("--segment-counts", type=int, nargs="+", default=[30, 600], help="working sets, 0.7 MB each")
    parser.add_argument("--connections", type=int, default=32, help="concurrent connections")
    parser.add_argument("--duration-s", type=int, default=5, help="the length of one run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each server, alternately")
    return parser.parse_args()


def start_nginx(environment: harness.Environment, root: Path, worker_count: int) -> str:
    """Return the URL of root."""
    directory, address = environment.directory, harness.find_free_address()
    directory.chmod(0o755)
    config_path = directory / "nginx.conf"
    config_path.write_text(
        NGINX_CONFIG.format(worker_count=worker_count, directory=directory, address=address, root=root)
    )
    environment.start_process(Nginx(["/usr/sbin/nginx", "-c", config_path], directory / "nginx.log"))
    harness.wait_until((directory / "nginx.pid").exists, "nginx to listen")
    return f"http://{address}/"


class Nginx(harness.Process):
    def kill(self) -> None:
        """Use SIGTERM, because SIGKILL would leave the workers running."""
        self.stop()


def measure_request_rate(arguments: argparse.Namespace, script: Path, url: str, suffix: str, count: int) -> float:
    cores = arguments.client_cores
    options = [f"-t{len(cores)}", f"-c{arguments.connections}", f"-d{arguments.duration_s}", f"-s{script}"]
    command = ["taskset", "-c", ",".join(map(str, cores)), "wrk", *options, url, "--", str(count), suffix]
    report = harness.run_command(*command).decode()
    if "Non-2xx" in report or "Socket errors" in report:
        raise RuntimeError(f"requests failed:\n{report}")
    return float(re.findall(r"Requests/sec:\s+(\S+)", report)[0])


def main() -> None:
    arguments = parse_arguments()
    os.sched_setaffinity(0, arguments.server_cores)
    thread_count = len(arguments.server_cores)
    config = {"http.thread_count": thread_count}
    with start_host_with_saved_film(max(arguments.segment_counts), config) as (environment, host, film_id):
        script = environment.directory / "requests.lua"
        script.write_text(WRK_SCRIPT)
        (track_directory,) = host.data_directory.glob(f"segments/*/*/{RENDITION}")
        nginx_url = start_nginx(environment, track_directory, thread_count)
        for count in arguments.segment_counts:
            nginx_rates, proxy_rates = [], []
            for _ in range(arguments.repeats):
                nginx_rates.append(measure_request_rate(arguments, script, nginx_url, ".seg", count))
                proxy_url = host.open_viewing(film_id, rendition=RENDITION).base_url + f"/{RENDITION}/"
                proxy_rates.append(measure_request_rate(arguments, script, proxy_url, ".m4s?generation=1", count))
            ratio = statistics.median(proxy_rates) / statistics.median(nginx_rates)
            print(f"{count} segments, requests/s: nginx {nginx_rates}, proxy {proxy_rates}, median ratio {ratio:.0%}")
        print("peak RSS of the proxy:", *re.findall(r"VmHWM:\s+(.*)", Path(f"/proc/{host.pid}/status").read_text()))


if __name__ == "__main__":
    main()
