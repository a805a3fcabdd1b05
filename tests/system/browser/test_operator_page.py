"""The operator page, at a desk and on a phone."""

import pytest

from harness import make_synthetic_film, send_request, wait_until
from harness.browser import DEVICES, X264_CONFIG, get_host_pids, run_scenario
from harness.commands import get_output, run_on_host
from harness.local_films import list_films, read_film_files, write_tree

pytestmark = pytest.mark.parametrize("device", DEVICES)
SIMULATED_CONFIG = {"encoder.simulated_cost": "sleep", "owner.prefetch_whole_film": False}


def start_synthetic_swarm(environment, name, duration_s=600):
    film = make_synthetic_film(environment.directory / f"{name}.mkv", duration_s=duration_s, size_bytes=3_000_000)
    return environment.start_swarm(film.path, peers=2)


def test_page_shows_lost_hosts_and_etcd_and_survives_its_own_host(environment, device):
    cluster = environment.start_cluster(config={"cluster.lease_s": 3})
    pids = {"host_pids": get_host_pids(cluster), "etcd_pid": cluster.etcd.pid}
    run_scenario("operator.followFailures", cluster.hosts[0], None, device=device, **pids)


def test_films_are_added_renamed_and_removed_and_those_not_ready_have_causes(environment, tmp_path, device):
    host = environment.start_host()
    (tmp_path / "Notes.mkv").write_text("This is not a film.\n" * 10_000)
    swarms = [
        start_synthetic_swarm(environment, "Film"),
        environment.start_swarm(tmp_path / "Notes.mkv", duration_s=10),
    ]
    (tmp_path / "Broken.torrent").write_text("This is not a torrent.")
    paths = [swarms[0].torrent_path, tmp_path / "Broken.torrent", swarms[1].torrent_path, swarms[0].torrent_path]
    parameters = {
        "torrent_paths": [str(path) for path in paths],
        "magnet": f"magnet:?xt=urn:btih:{'1' * 40}&dn=Unshared",
    }
    failure_cause, _ = run_scenario("operator.manageLibrary", host, None, device=device, **parameters)
    assert failure_cause.lower() == "the file is not in a container format that ffmpeg recognizes"
    assert [film["title"] for film in host.call_api("GET", "/v1/films")["films"]] == ["A <b>new</b> title", "Unshared"]


def test_files_are_uploaded_once_and_a_poster_is_replaced(host, tmp_path, device):
    video = make_synthetic_film(tmp_path / "video.mkv", duration_s=60, size_bytes=10_000_000).path.read_bytes()
    files = {"Film.mkv": video, "Film.en.srt": b"1\n00:00:01,000 --> 00:00:02,000\nHello\n"}
    others = {"Film.nfo": b"<movie><title>&lt;b>Film&lt;/b></title><year>1949</year></movie>"}
    others |= {"Empty.mkv": b"", "Notes.mkv": b"This is not a film.\n" * 10_000}
    write_tree(tmp_path, files | others | {"again/Renamed.mkv": video, "image.jpg": b"\xff\xd8\xff"})
    parameters = {"directory": str(tmp_path / "again"), "poster_path": str(tmp_path / "image.jpg")}
    paths = [str(tmp_path / name) for name in files | others]

    run_scenario("operator.uploadFilms", host, None, device=device, paths=paths, **parameters)

    (film,) = list_films(host).values()
    assert film["source"]["state"] == "kept" and read_film_files(host, film["film_id"]) == files
    assert host.send_request("GET", film["poster_url"]).content == b"\xff\xd8\xff"
    assert "present" in run_on_host(host, "add", tmp_path / "again").stderr.split("\n")[0]


def test_film_is_released_kept_and_prepared(environment, device):
    host = environment.start_host({"encoder.simulated_cost": "sleep", "source.keep": None})
    film_id = host.add_film(start_synthetic_swarm(environment, "Film").torrent_path)
    run_scenario("operator.keepAndPrepareFilm", host, film_id, device=device)
    assert host.call_api("GET", f"/v1/films/{film_id}")["preparation"]["renditions"] == ["360p"]


def test_shared_link_is_shown_and_members_are_revoked_and_admitted(environment, device):
    host = environment.start_host(SIMULATED_CONFIG | {"edge.viewing_expiry_s": 600})
    film_id = host.add_film(start_synthetic_swarm(environment, "Film").torrent_path)
    member = "Zoë <b>Z</b>"

    def open_link(token):
        body = {"film_id": film_id, "plain": True}
        response = host.send_request(
            "POST", "/v1/viewings", None, json=body, headers={"Authorization": f"Bearer {token}"}
        )
        return response.json()["playlist_url"]

    links = [open_link(host.make_token("viewer", "--member", name)) for name in (member, member, "Bo")]
    for number in range(5):
        assert send_request("GET", links[0], headers={"X-Forwarded-For": f"192.0.2.{number}"}).ok
    url = run_scenario("operator.revokeAndAdmit", host, film_id, device=device, member=member, other_link=links[2])
    assert [send_request("GET", link).status_code for link in links] == [410] * 3
    assert url.startswith(f"{host.url}/#token=") and send_request("GET", open_link(url.split("=")[1])).ok


def test_prepared_idle_film_has_full_lanes_and_looking_changes_nothing(environment, device):
    host = environment.start_host(SIMULATED_CONFIG)
    film_id = host.add_film(start_synthetic_swarm(environment, "Prepared", duration_s=20).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p"))
    # A preparation whose end is not recorded yet resumes after a restart, and starts the owner.
    wait_until(lambda: "preparation" not in host.call_api("GET", f"/v1/films/{film_id}"), "the preparation to end")
    host.restart()
    owner_count = len(host.list_events("ownership_started"))
    assert run_scenario("operator.inspectIdleFilm", host, film_id, device=device) == 1
    assert len(host.list_events("ownership_started")) == owner_count


def test_film_whose_viewer_waits_precedes_seven_busier_films(environment, device):
    host = environment.start_host(SIMULATED_CONFIG | {"edge.viewing_expiry_s": 600})
    swarms = [start_synthetic_swarm(environment, f"Film {letter}") for letter in "ABCDEFGH"]
    *busy_ids, starved_id = [host.add_film(swarm.torrent_path) for swarm in swarms]
    swarms[-1].kill()
    host.open_viewing(starved_id, position_s=300)
    for film_id in 2 * busy_ids:
        host.open_viewing(film_id).send_statement(state="paused")
    wait_until(lambda: host.call_api("GET", "/v1/health")["counts"].get("waiting_viewers"), "the wait to count")
    run_scenario("operator.listWaitingFilmFirst", host, starved_id, device=device)


def test_player_page_and_operator_page_explain_a_dead_swarm(environment, swarm, device):
    config = X264_CONFIG | {"owner.prefetch_whole_film": False, "source.fetch_without_viewers": False}
    cluster = environment.start_cluster(config=config)
    film_id = cluster.add_film(swarm.torrent_path)
    run_scenario("operator.explainDeadSwarm", cluster.hosts[0], film_id, device=device, swarm_pid=swarm.pid)


def test_both_pages_page_and_search_3000_hosts_and_10000_films(host, film_id, device):
    run_scenario("operator.browseLargeFleet", host, film_id, device=device)
