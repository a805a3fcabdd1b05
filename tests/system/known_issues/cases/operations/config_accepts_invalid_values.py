"""`playhead config --config FILE` must refuse, with its line, a value on which `serve` exits. --control uses valid
values.
"""

import subprocess

from fleet_harness import BIN_DIR, IS_CONTROL, WORK_DIRECTORY, find_free_port, poll_until, report_result, start_process

port = find_free_port()
lines = [
    f'advertise = "127.0.0.1:{port if IS_CONTROL else 99999}"',
    f'swarm.allowed_networks = ["127.2.0.0/{24 if IS_CONTROL else 99}"]',
    f'public_url = "{"http://" * IS_CONTROL}localhost"',
    f'cluster.etcd = ["{"http://" * IS_CONTROL}127.0.0.1:{find_free_port()}"]',
]
accepted_invalid_lines = []
for line in lines:
    with open(f"{WORK_DIRECTORY}/playhead.toml", "w") as file:
        file.write(f'listen = "127.0.0.1:{port}"\ndata_dir = "{WORK_DIRECTORY}/data"\n{line}\n')
    check = subprocess.run([f"{BIN_DIR}/playhead", "config", "--config", file.name], capture_output=True)
    host = start_process([f"{BIN_DIR}/playhead", "serve", "--loopback-only", "--config", file.name], "host")
    if poll_until(host.poll, 3) and check.returncode == 0:
        accepted_invalid_lines.append(line)
    host.kill()
    host.wait()
report_result([], accepted_invalid_lines)
