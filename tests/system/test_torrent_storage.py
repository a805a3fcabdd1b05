"""What etcd and the hosts hold of a torrent, also after a loss or from an earlier release."""

import base64
import hashlib
import json
import shutil
import uuid
from urllib.parse import quote

import libtorrent

from harness import run_command, wait_until
from harness.commands import get_output, run_on_host
from harness.libtorrent_peer import edit_torrent
from harness.releases import seed_release

SITE = "http://127.0.0.1:1"
PASSKEY = str(uuid.UUID(int=0x0123456789ABCDEF0123456789ABCDEF))


def read_etcd(cluster):
    return run_command("etcdctl", "--endpoints", cluster.etcd.url, "get", "--prefix", "/playhead/")


def write_etcd(cluster, key, value):
    path = cluster.etcd.data_directory.with_suffix(".value")
    path.write_bytes(value)
    run_command("sh", "-c", 'etcdctl --endpoints "$0" put "$1" < "$2"', cluster.etcd.url, f"/playhead/v1/{key}", path)


def export_entries(host):
    return [json.loads(line) for line in get_output(run_on_host(host, "catalogue", "export")).splitlines()]


def write_unchecked_film(cluster, entry, metainfo):
    """Write the exported entry with metainfo to etcd, as release 0.1.0 did with any torrent, and restart a host."""
    header = {name: entry[name] for name in ("film", "magnet", "file_index")}
    stored = json.dumps(header).encode() + b"\n" + metainfo
    digest = hashlib.sha256(stored).hexdigest()[:32]
    write_etcd(cluster, f"torrents/{digest}/0", stored)
    value = {"record": entry["record"], "torrent_digest": digest, "is_local": False}
    write_etcd(cluster, f"films/{entry['film']}", json.dumps(value).encode())
    cluster.hosts[0].restart()


def test_no_url_with_a_passkey_reaches_etcd(environment, torrent_path):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    fields = {"announce": f"{SITE}/announce?passkey={PASSKEY}", "announce-list": [[f"{SITE}/public"]]}

    host.post_torrent(edit_torrent(torrent_path, "added", fields))
    for number, (name, path) in enumerate([("tr", f"{PASSKEY}/announce"), ("xs", f"get?key={PASSKEY}")]):
        magnet = f"magnet:?xt=urn:btih:{number + 1:040x}&{name}={quote(f'{SITE}/{path}', safe='')}"
        host.call_api("POST", "/v1/films", json={"magnet": magnet})

    assert PASSKEY.encode() not in read_etcd(cluster)
    assert b"public" in read_etcd(cluster)


def test_passkey_that_an_earlier_release_wrote_leaves_etcd(environment, host, torrent_path):
    host.post_torrent(edit_torrent(torrent_path, "added", {"announce": f"{SITE}/{PASSKEY}/announce"}))
    (entry,) = export_entries(host)
    cluster = environment.start_cluster(2)

    write_unchecked_film(cluster, entry, base64.b64decode(entry["metainfo_base64"]))

    wait_until(lambda: PASSKEY.encode() not in read_etcd(cluster), "the passkey to leave etcd")
    for member in cluster.hosts:
        # Both hosts may move the torrent, and the second write may still be in progress.
        (stored,) = (path for path in (member.data_directory / "torrents").iterdir() if path.suffix != ".tmp")
        assert PASSKEY.encode() in stored.read_bytes()
        wait_until(lambda path=stored: list(path.parent.iterdir()) == [path], "the removal of temporary files")


def test_film_that_was_stored_under_wrong_piece_layers_fails_until_it_is_removed(environment, host, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, torrent_version="hybrid")
    film_id = host.add_film(swarm.torrent_path)
    metainfo = swarm.torrent_path.read_bytes()
    (layer,) = libtorrent.bdecode(metainfo)[b"piece layers"].values()
    cluster = environment.start_cluster(1)
    (member,) = cluster.hosts

    write_unchecked_film(cluster, export_entries(host)[0], metainfo.replace(layer, layer[::-1]))

    wait_until(
        lambda: member.send_request("GET", f"/v1/films/{film_id}").json().get("state") == "failed", "the failure"
    )
    assert "remove the film" in run_on_host(member, "add", swarm.torrent_path).stderr
    get_output(run_on_host(member, "remove", film_id))
    assert member.add_film(swarm.torrent_path) == film_id


def test_lost_private_torrent_is_left_out_of_an_export_and_can_be_added_again(environment, torrent_path):
    cluster = environment.start_cluster(1)
    (host,) = cluster.hosts
    private_path = edit_torrent(torrent_path, "added", {"announce": f"{SITE}/announce"}, is_private=True)
    lost_id = host.post_torrent(private_path)
    other_ids = [f"{number:040x}" for number in (1, 2**160 - 1)]
    for film_id in other_ids:
        host.call_api("POST", "/v1/films", json={"magnet": f"magnet:?xt=urn:btih:{film_id}"})
    host.stop()
    shutil.rmtree(host.data_directory / "torrents")
    host.start()

    result = run_on_host(host, "catalogue", "export")

    assert result.returncode == 3 and lost_id in result.stderr
    assert [json.loads(line)["film"] for line in result.stdout.splitlines()] == other_ids
    assert host.post_torrent(private_path) == lost_id
    assert len(export_entries(host)) == 3


def test_lost_torrent_is_reported_and_a_restore_brings_it_back(environment, host, synthetic_film, tmp_path):
    def get_source_state():
        return (host.send_request("GET", f"/v1/films/{film_id}").json().get("source") or {}).get("state")

    with seed_release(environment, "Film", {"Film.mkv": synthetic_film.path.read_bytes()}) as release:
        film_id = host.add_film(release.torrent_path)
        wait_until(lambda: get_source_state() == "kept", "the film to be kept", 60)
        release.seeder.kill()
    (tmp_path / "export").write_text(get_output(run_on_host(host, "catalogue", "export")))
    host.stop()
    shutil.rmtree(host.data_directory / "torrents")
    host.start()

    assert "torrent" in host.wait_for_event("source_at_risk", film=film_id, state="incomplete")["reason"]
    get_output(run_on_host(host, "catalogue", "restore", tmp_path / "export"))
    wait_until(lambda: get_source_state() == "kept", "the film to be kept again", 60)
