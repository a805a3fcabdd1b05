"""The files in packaging/, and nginx with its recipe."""

from pathlib import Path
from typing import Any

from .environment import Environment
from .host import Host
from .process import Process, run_command, wait_until

PACKAGING_DIRECTORY = Path(__file__).parents[3] / "packaging"


def read_template(name: str, replacements: dict[str, Any]) -> str:
    text = (PACKAGING_DIRECTORY / name).read_text()
    for original, replacement in replacements.items():
        assert original in text
        text = text.replace(original, str(replacement))
    return text


def start_nginx(environment: Environment, address: str, *hosts: Host, has_tls: bool = True) -> Path:
    """Serve hosts at address, and return the path of the self-signed certificate."""
    directory = environment.directory
    options = f"-x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:{address.split(':')[0]}"
    certificate = directory / "certificate.pem"
    run_command("openssl", "req", *options.split(), "-keyout", directory / "key.pem", "-out", certificate)
    host_line = next(line for line in read_template("nginx.conf", {}).splitlines() if "127.0.0.1:8080" in line)
    replacements = {
        "443 ssl http2": f"{address} ssl http2" if has_tls else address,
        "/etc/ssl/playhead": directory,
        host_line: "\n".join(host_line.replace("127.0.0.1:8080", host.address) for host in hosts),
    }
    site = read_template("nginx.conf", replacements)
    paths = "".join(f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}}"
        f" http {{ access_log off; {paths}\n{site} }}"
    )
    environment.start_process(
        Process(["/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"], directory / "nginx.log")
    )
    wait_until((directory / "nginx.pid").exists, "nginx to listen")
    return certificate
