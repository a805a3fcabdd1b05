"""Upgrades: data that an earlier release wrote, a change of the encoder profile, and a worker replaced in place."""

import itertools
import json
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urljoin

import libtorrent
import pytest

from harness import get_binary, make_sample_film, make_synthetic_film, run_command, send_request, wait_until
from harness.commands import get_output, run_on_host, run_playhead
from harness.disk_faults import flip_bit, list_chunk_files, wait_for_state
from harness.local_films import read_film_files
from harness.previous_release import (
    HOST_CONFIG,
    POSTER,
    RELEASES,
    RELEASES_WITH_UPLOADS,
    RENDITION,
    SWARM_OPTIONS,
    start_upgraded_deployment,
)
from harness.seeders import LibtorrentSeeder, find_free_port, write_torrent

# The divisor is part of the simulated encoder's profile.
NEW_PROFILE = {"encoder.simulated_byte_divisor": 2}


def compute_new_reference(film, index):
    options = ["--encoder", "simulated", "--simulated-byte-divisor", "2", "--rendition", RENDITION]
    return run_command(get_binary("playhead"), "reference", film.path, *options, "--index", str(index))


def find_segment_index(playlist, position_s):
    durations = [float(duration) for duration in re.findall(r"#EXTINF:([\d.]+)", playlist)]
    return sum(end_s <= position_s for end_s in itertools.accumulate(durations))


def play_position(host, film_id, position_s):
    """Return the index and bytes of the segment at position_s. Like a player, it reopens after a move of the film."""

    def play_viewing():
        viewing = host.open_viewing(film_id, position_s, RENDITION)
        viewing.base_url = next((url for url in viewing.base_urls if url.startswith(host.url)), viewing.base_url)

        def request_until_answered(path, **options):
            def attempt_request():
                response = viewing.request_path(path, **options)
                return [] if response.status_code == 503 else [response]

            (response,) = wait_until(attempt_request, path)
            assert response.ok or (response.status_code, response.json().get("reason")) == (410, "profile_changed")
            return response

        index = find_segment_index(request_until_answered(f"{RENDITION}/index.m3u8").text, position_s)
        response = request_until_answered(f"{RENDITION}/{index}.m4s", params={"generation": viewing.generation})
        viewing.close()
        return response.ok and (index, response.content)

    return wait_until(play_viewing, f"the segment at {position_s} s")


def assert_saved_segments_are_served(deployment, name):
    description = deployment.descriptions[name]
    viewing = deployment.hosts[0].open_viewing(description["film_id"], 0, RENDITION)
    viewing.send_statement(state="paused")
    assert len(viewing.base_urls) == len(deployment.hosts)
    for viewing.base_url in viewing.base_urls:
        playlist = viewing.request_path(f"{RENDITION}/index.m3u8").text
        assert playlist.count("#EXTINF:") == description["segment_count"]
        for (rendition, index), expected in deployment.read_segments(name).items():
            if index >= 0:
                assert viewing.fetch_segment(index, rendition) == expected, (rendition, index)
            elif rendition not in ("index", "poster"):
                wait_until(
                    lambda: viewing.request_path(f"{rendition}/init.mp4").content == expected, "the init segment"
                )
    viewing.close()


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("kind", ["single", "fleet"])
def test_films_of_an_earlier_release_play_after_an_upgrade(environment, kind, release):
    deployment = start_upgraded_deployment(environment, kind, release)
    hosts = deployment.hosts
    for host in hosts:
        for expected in deployment.descriptions.values():
            film = host.call_api("GET", f"/v1/films/{expected['film_id']}")
            for key in ("state", "title", "profile", "duration_s", "segment_count"):
                assert film[key] == expected[key]
        assert " 0 damaged" in get_output(run_playhead("verify", "--data-dir", host.data_directory))
        assert {path.stat().st_mode & 0o077 for path in host.data_directory.glob("torrents/*")} == {0}
    exported, expected_export = (
        [(entry["film"], entry["metainfo_base64"]) for entry in map(json.loads, text.splitlines()) if "film" in entry]
        for text in (
            get_output(run_on_host(hosts[0], "catalogue", "export")),
            (deployment.directory / "export.jsonl").read_text(),
        )
    )
    assert exported == expected_export

    renditions = deployment.descriptions["prepared"]["renditions"]
    segment_count = deployment.descriptions["prepared"]["segment_count"]
    assert len(deployment.read_segments("prepared")) > (len(renditions) + 1) * segment_count
    assert_saved_segments_are_served(deployment, "prepared")
    assert_saved_segments_are_served(deployment, "partial")

    # The archive's tracker is gone, so the torrent is added again with this one.
    film = deployment.get_film("partial")
    film_id = hosts[0].post_torrent(environment.start_swarm(film.path, **SWARM_OPTIONS).torrent_path)
    assert film_id == deployment.descriptions["partial"]["film_id"]
    for position_s in (151, 1, 121):
        for host in hosts:
            index, content = play_position(host, film_id, position_s)
            assert content == film.compute_reference(RENDITION, index)
    assert_saved_segments_are_served(deployment, "prepared")
    for event in ("segment_removed", "source_piece_lost", "catalogue_file_damaged", "etcd_value_ignored", "defect"):
        assert not [entry for host in hosts for entry in host.list_events(event) if entry.get("reason") != "moved"]


def test_film_keeps_its_profile_while_it_cannot_be_made_again(environment, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path)
    host = environment.start_host({"owner.prefetch_whole_film": False})
    film_id = host.add_film(swarm.torrent_path)
    first_segment = host.open_viewing(film_id).fetch_segment(0)
    swarm.kill()
    host.config |= NEW_PROFILE
    host.restart()

    viewing = host.open_viewing(film_id, 0, "720p")
    wait_until(lambda: viewing.request_segment(0).json().get("available_renditions") == [RENDITION], "a refusal")
    assert viewing.request_segment(0, RENDITION).content == first_segment

    swarm.start()
    host.post_torrent(swarm.torrent_path)
    host.restart()
    assert play_position(host, film_id, 301) == (150, compute_new_reference(synthetic_film, 150))
    assert play_position(host, film_id, 0) == (0, compute_new_reference(synthetic_film, 0))


def prepare_small_film(environment, host, content_directory):
    """Return the film, its seeder and its id, with RENDITION prepared."""
    content_directory.mkdir()
    film = make_synthetic_film(content_directory / "film.mkv", duration_s=40, size_bytes=6_000_000)
    port = find_free_port()
    torrent_path = write_torrent(film.path)
    seeder = environment.start_process(LibtorrentSeeder(torrent_path, port))
    magnet = f"{libtorrent.make_magnet_uri(libtorrent.torrent_info(str(torrent_path)))}&x.pe=127.0.0.1:{port}"
    film_id = host.call_api("POST", "/v1/films", json={"magnet": magnet})["film_id"]
    get_output(run_on_host(host, "prepare", film_id, "--rendition", RENDITION))
    wait_until(lambda: "preparation" not in host.call_api("GET", f"/v1/films/{film_id}"), "the preparation to end")
    return film, seeder, film_id


def count_saved_segments(host, film_id):
    ranges = host.call_api("GET", f"/v1/films/{film_id}/saved")["saved"].get(RENDITION, [])
    return sum(saved["end"] - saved["begin"] for saved in ranges)


@pytest.mark.parametrize("lost_count", [1, 15])
def test_film_moves_only_when_its_whole_source_is_available(environment, tmp_path, lost_count):
    host = environment.start_host({"source.keep": False, "encoder.simulated_cost": "skip"})
    film, seeder, film_id = prepare_small_film(environment, host, tmp_path / "content")
    # As with release 0.2.0, nothing records the preparation.
    get_output(run_on_host(host, "prepare", film_id, "--cancel"))
    assert host.call_api("GET", f"/v1/films/{film_id}")["prepared_renditions"] == []
    host.stop()
    for directory in host.data_directory.glob("source*"):
        shutil.rmtree(directory)
    for index in range(lost_count):
        next(host.data_directory.glob(f"segments/{film_id}/*/{RENDITION}/{index}.seg")).unlink()
    seeder.kill()
    content = film.path.read_bytes()
    film.path.write_bytes(content[: len(content) * 7 // 10].ljust(len(content), b"\0"))
    seeder.log_path.write_text("")
    seeder.start()
    host.config |= NEW_PROFILE
    host.start()

    viewing = host.open_viewing(film_id, 0, "720p")
    host.wait_for_event("film_not_moved")
    if lost_count == 1:
        result = run_on_host(host, "move-profile", "--all")
        assert result.returncode == 1 and "could lose it" in result.stderr
    assert not host.list_events("film_moved")
    assert viewing.request_segment(19, RENDITION).ok

    seeder.kill()
    film.path.write_bytes(content)
    seeder.log_path.write_text("")
    seeder.start()
    host.restart()
    host.open_viewing(film_id, 0, "720p")
    host.wait_for_event("film_moved")
    if lost_count == 1:
        wait_until(lambda: count_saved_segments(host, film_id) == 20, "the rendition to be prepared again")
    assert play_position(host, film_id, 39) == (19, compute_new_reference(film, 19))


def test_film_keeps_its_profile_while_its_replica_hosts_do_not_answer(environment, tmp_path):
    cluster = environment.start_cluster(5, {"cluster.lease_s": 120, "encoder.simulated_cost": "skip"})
    film, _, film_id = prepare_small_film(environment, cluster.hosts[0], tmp_path / "content")

    def list_replica_hosts():
        return [host for host in cluster.hosts if any(host.data_directory.glob(f"segments/*/*/{RENDITION}/5.seg"))]

    wait_until(lambda: len(list_replica_hosts()) == 2, "the segments to reach their replica hosts")
    replica_hosts = list_replica_hosts()
    upgraded_hosts = [host for host in cluster.hosts if host not in replica_hosts]
    for host in upgraded_hosts:
        host.config |= NEW_PROFILE
        host.restart()
    cluster.wait_until_converged()
    for host in replica_hosts:
        host.pause()

    def open_viewing_until_refused():
        body = {"film_id": film_id, "position_s": 10, "rendition": RENDITION}
        upgraded_hosts[0].send_request("POST", "/v1/viewings", json=body)
        return cluster.list_events("film_not_moved")

    assert "does not answer" in wait_until(open_viewing_until_refused, "the move to be refused")[0]["reason"]
    for host in replica_hosts:
        host.resume()
    assert play_position(upgraded_hosts[0], film_id, 10) == (5, film.compute_reference(RENDITION, 5))
    assert not cluster.list_events("film_moved")


def test_film_that_another_host_moves_is_prepared_again(environment, tmp_path):
    cluster = environment.start_cluster(1, {"encoder.simulated_cost": "skip"})
    film, _, film_id = prepare_small_film(environment, cluster.hosts[0], tmp_path / "content")
    get_output(run_on_host(cluster.hosts[0], "prepare", film_id, "--cancel"))
    new_host = environment.start_host(cluster.config | NEW_PROFILE)
    cluster.hosts.append(new_host)
    cluster.wait_until_converged()

    get_output(run_on_host(new_host, "move-profile", film_id, "--force"))
    new_host.wait_for_event("film_prepared")
    assert count_saved_segments(new_host, film_id) == 20


def test_forced_move_prepares_a_rendition_that_viewers_have_saved(environment, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=8, size_bytes=1_000_000)
    film_id = host.add_film(environment.start_swarm(film.path).torrent_path)
    viewing = host.open_viewing(film_id, rendition=RENDITION)
    for index in range(4):
        viewing.fetch_segment(index)
    viewing.close()
    host.config |= NEW_PROFILE
    host.restart()
    get_output(run_on_host(host, "move-profile", film_id, "--force"))
    host.wait_for_event("film_prepared")
    assert count_saved_segments(host, film_id) == 4


def test_plain_link_from_before_an_upgrade_leads_to_the_new_profile(host, film_id, synthetic_film):
    body = {"film_id": film_id, "rendition": RENDITION, "plain": True}
    link = host.call_api("POST", "/v1/viewings", "viewer", json=body)["playlist_url"]
    host.config |= NEW_PROFILE
    host.restart()

    playlist = send_request("GET", link)
    assert playlist.text.startswith("#EXTM3U") and playlist.url != link
    segment = send_request("GET", urljoin(playlist.url, f"{RENDITION}/100.m4s"))
    assert segment.content == compute_new_reference(synthetic_film, 100)
    redirected = send_request("GET", urljoin(link, f"{RENDITION}/100.m4s"))
    assert redirected.url.startswith(urljoin(playlist.url, RENDITION)) and redirected.content == segment.content


@pytest.mark.parametrize(
    ("user_agent", "loses_index"),
    [("Mozilla/5.0", False), ("AppleCoreMedia/1.0.0.22A3354", False), ("Mozilla/5.0", True)],
)
def test_playing_link_continues_when_its_unsaved_segment_moves_the_film(
    host, film_id, synthetic_film, user_agent, loses_index
):
    body = {"film_id": film_id, "rendition": RENDITION, "plain": True}
    link = host.call_api("POST", "/v1/viewings", "viewer", json=body)["playlist_url"]
    first_url, unsaved_url = (urljoin(link, f"{RENDITION}/{index}.m4s") for index in (0, 100))
    assert send_request("GET", first_url).content == synthetic_film.compute_reference(RENDITION, 0)
    host.config |= NEW_PROFILE
    host.stop()
    if loses_index:
        shutil.rmtree(host.data_directory / "segments")
    host.start()

    def fetch_segment(url):
        response = send_request("GET", url, headers={"User-Agent": user_agent})
        return [] if response.status_code == 503 else [response]

    for url, index in ((unsaved_url, 100), (first_url, 0)):
        (response,) = wait_until(lambda: fetch_segment(url), "a final response")
        assert response.url != url and response.content == compute_new_reference(synthetic_film, index)


def test_held_request_ends_with_a_documented_status_when_its_film_is_moved(environment, swarm):
    cluster = environment.start_cluster(1, {"owner.prefetch_whole_film": False})
    film_id = cluster.add_film(swarm.torrent_path)
    new_host = environment.start_host(cluster.config | NEW_PROFILE)
    cluster.hosts.append(new_host)
    cluster.wait_until_converged()
    for worker in cluster.hosts[0].list_encoders():
        worker.suspend()
    viewing = cluster.hosts[0].open_viewing(film_id, 300)

    with ThreadPoolExecutor() as executor:
        held = executor.submit(viewing.request_segment, 150)
        cluster.hosts[0].wait_for_event("run_dispatched")
        get_output(run_on_host(new_host, "move-profile", film_id))
        assert held.result().status_code in (410, 503)
    wait_until(lambda: viewing.request_segment(150).status_code == 410, "the viewing to be closed")


def test_film_that_was_not_indexed_yet_is_indexed_under_the_new_profile(environment, host, swarm, synthetic_film):
    swarm.pause()
    film_id = host.post_torrent(swarm.torrent_path)
    host.stop()
    swarm.resume()
    host.config |= NEW_PROFILE
    host.start()

    assert host.wait_until_indexed(film_id)["state"] == "ready"
    assert play_position(host, film_id, 0) == (0, compute_new_reference(synthetic_film, 0))


def test_film_plays_at_every_step_of_a_rolling_upgrade(cluster, swarm, synthetic_film):
    film_id = cluster.add_film(swarm.torrent_path)
    for step, upgraded_host in enumerate(cluster.hosts):
        upgraded_host.config |= NEW_PROFILE
        upgraded_host.restart()
        cluster.wait_until_converged()
        for host in cluster.hosts:
            index, content = play_position(host, film_id, 200 * step + 1)
            is_last_step = upgraded_host is cluster.hosts[-1]
            assert content == (
                compute_new_reference(synthetic_film, index)
                if is_last_step
                else synthetic_film.compute_reference(RENDITION, index)
            )
    assert len(cluster.list_events("film_moved")) == 1


@pytest.mark.skipif("PLAYHEAD_PREVIOUS_BIN_DIR" not in os.environ, reason="it needs the previous release's programs")
@pytest.mark.parametrize("mover", ["viewer", "previous_release", "this_release"])
def test_unsaved_segments_play_at_every_step_of_an_upgrade_from_the_previous_release(
    environment, monkeypatch, swarm, synthetic_film, mover
):
    def wait_for_member(name, expected):
        path = f"/v1/films/{film_id}"
        wait_until(lambda: all(host.call_api("GET", path)[name] == expected for host in cluster.hosts), name)

    with monkeypatch.context() as patch:
        patch.setenv("PLAYHEAD_BIN_DIR", os.environ["PLAYHEAD_PREVIOUS_BIN_DIR"])
        cluster = environment.start_cluster(3, {"owner.run_ahead_s": 32})
    film_id = cluster.add_film(swarm.torrent_path)
    old_profile = cluster.hosts[0].call_api("GET", f"/v1/films/{film_id}")["profile"]
    magnet = {"magnet": f"magnet:?xt=urn:btih:{1:040x}"}
    for step, upgraded_host in enumerate(cluster.hosts):
        upgraded_host.command[0] = get_binary("playhead")
        upgraded_host.config |= NEW_PROFILE
        upgraded_host.restart()
        cluster.wait_until_converged()
        if step == 0:
            assert upgraded_host.send_request("POST", "/v1/films", json=magnet).status_code == 503
        if step == 1 and mover != "viewer":
            (profile,) = {host["profile"] for host in upgraded_host.call_api("GET", "/v1/hosts")["hosts"]} - {
                old_profile
            }
            moving_host = cluster.hosts[-1 if mover == "previous_release" else 0]
            moving_host.call_api("PUT", f"/v1/films/{film_id}/profile", json={"profile": profile, "force": True})
            wait_for_member("profile", profile)
        for number, host in enumerate(cluster.hosts):
            host.call_api("PATCH", f"/v1/films/{film_id}", json={"title": f"{step} {number}"})
            wait_for_member("title", f"{step} {number}")
            index, content = play_position(host, film_id, 60 * (3 * step + number) + 1)
            is_moved = host.call_api("GET", f"/v1/films/{film_id}")["profile"] != old_profile
            assert is_moved == (step >= (2 if mover == "viewer" else 1))
            assert content == (
                compute_new_reference(synthetic_film, index)
                if is_moved
                else synthetic_film.compute_reference(RENDITION, index)
            )

    wait_until(lambda: cluster.list_events("catalogue_upgrade_finished"), "the deletion of the earlier keys")
    cluster.hosts[0].call_api("POST", "/v1/films", json=magnet)
    assert not [event for name in ("catalogue_imported", "defect", "host_lost") for event in cluster.list_events(name)]


@pytest.mark.parametrize("release", RELEASES[2:])
@pytest.mark.parametrize("kind", ["single", "fleet"])
def test_library_commands_and_revocations_of_an_earlier_release_survive_an_upgrade(environment, kind, release):
    deployment = start_upgraded_deployment(environment, kind, release)
    host = deployment.hosts[-1]
    film_id = deployment.descriptions["dubbed"]["film_id"]
    assert host.call_api("GET", "/v1/films")["total_count"] == len(deployment.descriptions)
    assert [entry["member"] for entry in host.call_api("GET", "/v1/revocations")["revocations"]] == ["ada"]
    wait_for_state(host, film_id, "kept")

    index, content = play_position(host, film_id, 3)

    assert content == deployment.get_film("dubbed").compute_reference(RENDITION, index)
    film = host.call_api("GET", f"/v1/films/{film_id}")
    assert film["title"] == "Renamed" and "fr" in {track["language"] for track in film["tracks"]}


def assert_upload_and_member_are_whole(deployment, host):
    film_id = deployment.descriptions["uploaded"]["film_id"]
    wait_for_state(host, film_id, "kept")
    assert list(read_film_files(host, film_id).values()) == [deployment.get_film("uploaded").path.read_bytes()]
    film = host.call_api("GET", f"/v1/films/{film_id}")
    assert film["synopsis"] == "Plot"
    wait_until(lambda: host.send_request("GET", film["poster_url"]).content == POSTER, "the poster")
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'bob')}"}

    def fetch_position_s():
        return host.send_request("GET", f"/v1/me/films/{film_id}", headers=headers).json().get("position_s")

    wait_until(lambda: fetch_position_s() == 12, "the member's position")
    assert [device["name"] for device in host.call_api("GET", "/v1/me/devices", headers=headers)["devices"]] == ["Kodi"]
    paths = json.loads((deployment.directory / "member.json").read_text())["device_paths"]
    # The member's token has renewed the devices' lease, which is stored in the background.
    wait_until(lambda: send_request("GET", f"{host.url}{paths['Kodi']}manifest.json").ok, "the device to be admitted")
    assert not send_request("GET", f"{host.url}{paths['Lost']}manifest.json").ok


@pytest.mark.parametrize("release", RELEASES_WITH_UPLOADS)
@pytest.mark.parametrize("kind", ["single", "fleet"])
def test_uploads_trash_members_and_backup_of_an_earlier_release_open_whole(environment, kind, release):
    deployment = start_upgraded_deployment(environment, kind, release)
    host = deployment.hosts[-1]
    assert_upload_and_member_are_whole(deployment, host)

    trashed_id = json.loads((deployment.directory / "member.json").read_text())["trashed_id"]
    get_output(run_on_host(host, "undelete", trashed_id))
    wait_for_state(host, trashed_id, "kept")
    assert list(read_film_files(host, trashed_id).values()) == [deployment.get_film("trashed").path.read_bytes()]

    new_host = environment.start_host(HOST_CONFIG)
    get_output(run_on_host(new_host, "restore", deployment.directory / "backup"))
    assert_upload_and_member_are_whole(deployment, new_host)


def test_host_whose_worker_is_upgraded_saves_no_wrong_byte_and_restarts(environment, swarm, synthetic_film):
    host = environment.start_installed_host({})
    worker_path = host.get_worker_path()
    film_id = host.add_film(swarm.torrent_path)
    old_profile = host.call_api("GET", f"/v1/films/{film_id}")["profile"]

    worker_path.unlink()
    worker_path.write_text(f'#!/bin/bash\nexec "{get_binary("playhead-worker")}" "${{@/%divisor=1/divisor=2}}"\n')
    worker_path.chmod(0o755)
    for worker in host.list_encoders():
        worker.send_signal(signal.SIGKILL)
    host.open_viewing(film_id)
    wait_until(lambda: len(host.list_events("listening")) == 2 and host.is_ready(), "the host to restart")

    assert play_position(host, film_id, 0) == (0, compute_new_reference(synthetic_film, 0))
    assert {path.stem for path in host.list_segment_files() if old_profile in path.parts} == {"-1"}


def test_kept_film_of_an_earlier_profile_plays_while_etcd_is_down(environment, tmp_path):
    cluster = environment.start_cluster(1, {"encoder.simulated_cost": "skip"})
    (host,) = cluster.hosts
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=20, size_bytes=1_000_000)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=400).torrent_path)
    host.wait_for_event("source_replicated")
    host.config |= NEW_PROFILE
    host.restart()
    cluster.etcd.stop()

    viewing = host.open_viewing(film_id, 10, RENDITION)

    assert any(viewing.request_segment(5).status_code in (200, 410) for _ in range(3))


def test_lost_poster_of_an_earlier_profile_is_made_again(environment, tmp_path):
    # The simulated back end makes no poster.
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_sample_film(tmp_path / "film.mkv", 8, "320x180")
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=400).torrent_path)
    wait_until_kept(host)
    host.config["encoder.backend"] = "x264"
    host.restart()

    def has_poster():
        return host.send_request("GET", f"/v1/films/{film_id}/poster", "viewer").ok

    wait_until(has_poster, "the poster", timeout_s=25)
    assert not host.list_events("film_moved")


def wait_until_kept(host):
    wait_until(lambda: '"was_kept":true' in get_output(run_on_host(host, "catalogue", "export")), "the film to be kept")


def upgrade_with_damaged_chunk(environment, tmp_path):
    """Return the host, the id of a kept film with a dead swarm and a damaged last chunk, and its saved segment 0."""
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=600, size_bytes=100_000_000)
    swarm = environment.start_swarm(film.path, throughput_ratio=400)
    film_id = host.add_film(swarm.torrent_path)
    _, saved_segment = play_position(host, film_id, 0)
    wait_until_kept(host)
    swarm.kill()
    host.stop()
    flip_bit(max(list_chunk_files([host]), key=lambda path: int(path.stem)), 100)
    host.config |= NEW_PROFILE
    host.start()
    return host, film_id, saved_segment


def test_idle_film_with_a_damaged_chunk_keeps_its_profile_and_saved_segments(environment, tmp_path):
    host, film_id, saved_segment = upgrade_with_damaged_chunk(environment, tmp_path)

    with pytest.raises(TimeoutError):
        wait_until(lambda: host.list_events("film_moved"), "a move", timeout_s=25)

    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    assert play_position(host, film_id, 0) == (0, saved_segment)


@pytest.mark.parametrize("trigger", ["viewer", "command", "forced_command"])
def test_film_with_a_damaged_chunk_stays_playable_when_a_move_is_requested(environment, tmp_path, trigger):
    host, film_id, saved_segment = upgrade_with_damaged_chunk(environment, tmp_path)

    if trigger == "viewer":
        host.open_viewing(film_id, 500, RENDITION).request_segment(250)
        wait_until(lambda: host.list_events("film_moved") or host.list_events("film_not_moved"), "the attempt to move")
    else:
        result = run_on_host(host, "move-profile", film_id, *(["--force"] if trigger == "forced_command" else []))
        assert result.returncode == 1 and "no peer supplies" in result.stderr

    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    assert play_position(host, film_id, 0) == (0, saved_segment)


def test_prepared_film_keeps_its_profile_if_a_chunk_that_indexing_skips_is_damaged(environment, tmp_path):
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film = make_synthetic_film(tmp_path / "Film.mkv", duration_s=120, size_bytes=200_000_000)
    swarm = environment.start_swarm(film.path, throughput_ratio=100)
    film_id = host.add_film(swarm.torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", RENDITION))
    wait_until_kept(host)
    swarm.kill()
    host.config |= NEW_PROFILE
    host.restart()
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"]["state"] == "kept", "the library's check")
    chunk_paths = sorted(list_chunk_files([host]), key=lambda path: int(path.stem))
    flip_bit(chunk_paths[len(chunk_paths) * 3 // 5], 100)

    result = run_on_host(host, "move-profile", film_id)

    assert result.returncode == 1 and not host.list_events("film_moved")
    assert count_saved_segments(host, film_id) == 60


def test_film_plays_under_its_profile_until_the_index_for_its_move_is_built(environment, swarm, synthetic_film):
    host = environment.start_host({"source.keep": False, "owner.prefetch_whole_film": False})
    film_id = host.add_film(swarm.torrent_path)
    _, saved_segment = play_position(host, film_id, 0)
    host.stop()
    swarm.pause()
    shutil.rmtree(host.data_directory / "source")
    host.config |= NEW_PROFILE
    host.start()

    assert host.send_request("PUT", f"/v1/films/{film_id}/profile", json={}).json().get("error") == "hold_timeout"
    assert host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    swarm.resume()
    wait_until(lambda: len(host.list_events("film_indexed")) == 2, "the new index")
    assert count_saved_segments(host, film_id) > 0 and not host.list_events("film_moved")

    get_output(run_on_host(host, "move-profile", film_id))
    assert host.list_events("film_moved") and host.call_api("GET", f"/v1/films/{film_id}")["state"] == "ready"
    assert play_position(host, film_id, 0)[1] == compute_new_reference(synthetic_film, 0) != saved_segment
