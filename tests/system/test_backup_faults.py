"""Backups of a fleet that has lost hosts."""

from harness import make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.disk_faults import list_chunk_files


def test_a_backup_continues_while_the_members_state_is_unavailable(environment, tmp_path):
    cluster, backup = environment.start_cluster(4), tmp_path / "backup"
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=20, size_bytes=400_000)
    film_id = get_output(run_on_host(cluster.hosts[0], "add", film.path)).strip()
    holder = next(host for host in cluster.hosts if list_chunk_files([host]))
    holder.wait_until_indexed(film_id)
    for host in cluster.hosts:
        if host is not holder:
            host.kill()
    wait_until(lambda: len(holder.list_events("host_lost")) >= 3, "the loss of three hosts")

    result = run_on_host(holder, "backup", backup)

    assert result.returncode == 1 and "the members' state is not current" in result.stderr
    assert film_id in (backup / "catalogue.jsonl").read_text()


def test_a_backup_has_all_of_the_members_state_that_can_be_read(environment, tmp_path):
    cluster, backup = environment.start_cluster(5), tmp_path / "backup"
    host = cluster.hosts[0]
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=600, size_bytes=4_000_000)
    path = "/v1/me/films/" + get_output(run_on_host(host, "add", film.path)).strip()
    headers = [{"Authorization": f"Bearer {host.make_token('viewer', '--member', f'm{n}')}"} for n in range(40)]
    for own_headers in headers:
        host.call_api("PUT", path, headers=own_headers, json={"position_s": 77})
    for lost in cluster.hosts[2:]:
        lost.kill()
    wait_until(lambda: len(host.list_events("host_lost")) >= 3, "the loss of three hosts")
    readable_count = sum(
        host.call_api("GET", path, headers=own_headers)["is_progress_known"] for own_headers in headers
    )

    run_on_host(host, "backup", backup, "--timeout", "2")

    assert (backup / "members.jsonl").read_text().count("position/") >= readable_count > 0
