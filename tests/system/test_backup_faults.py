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
