"""The operator page acts on what was chosen, and reports what is true."""

import re
import time

import pytest

from harness import make_sample_film, make_synthetic_film, wait_until
from harness.browser import get_host_pids, run_scenario
from harness.commands import get_output, run_on_host
from harness.local_films import list_films, read_film_files, vary_film, write_tree
from harness.seeders import write_torrent

CONFIG = {"encoder.simulated_cost": "sleep", "owner.prefetch_whole_film": False, "edge.viewing_expiry_s": 600}


@pytest.fixture
def host(environment):
    return environment.start_host(CONFIG)


@pytest.fixture
def swarm(environment, synthetic_film):
    return environment.start_swarm(synthetic_film.path)


def open_link(host, film_id):
    options = {"json": {"film_id": film_id, "plain": True}}
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', 'bob')}"}
    host.call_api("POST", "/v1/viewings", headers=headers, **options)


def test_click_never_reaches_a_row_that_has_moved_under_the_pointer(host, film_id):
    open_link(host, film_id)
    other_token = host.make_token("viewer", "--member", "ana")
    (question,) = run_scenario("operator_actions.clickAfterRowsMove", host, film_id, other_token=other_token)
    assert "bob" in question


@pytest.mark.parametrize(
    "scenario",
    [
        "revokeMistypedName",
        "revokeIdleMember",
        "pressEnterInNameField",
        "removePassedError",
        "withdrawVoidSignInLink",
        "doubleClickPrepare",
        "showRemovedFilm",
        "removeUndeleteAndPurgeFilm",
        "showReadmittedMember",
    ],
)
def test_outcome_of_an_action(host, film_id, scenario):
    open_link(host, film_id)
    run_scenario(f"operator_actions.{scenario}", host, film_id)


def test_film_without_its_segments_is_not_shown_as_prepared(environment, host, tmp_path):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=3_000_000)
    film_id = host.add_film(environment.start_swarm(film.path).torrent_path)
    get_output(run_on_host(host, "prepare", film_id, "--rendition", "360p"))
    wait_until(lambda: "preparation" not in host.call_api("GET", f"/v1/films/{film_id}"), "the preparation to end")
    host.stop()
    for path in host.list_segment_files():
        if path.parent.name == "360p":
            path.unlink()
    host.start()
    run_scenario("operator_actions.showEvictedPreparation", host, film_id)


def test_access_is_managed_without_etcd_and_the_pages_host(environment, swarm):
    cluster = environment.start_cluster(config=CONFIG)
    film_id = cluster.add_film(swarm.torrent_path)
    open_link(cluster.hosts[0], film_id)
    cluster.etcd.kill()
    url = run_scenario(
        "operator_actions.manageAccessDuringFailures", cluster.hosts[0], None, host_pids=get_host_pids(cluster)
    )
    assert cluster.find_host(url) is not cluster.hosts[0]


def get_source_status(host, film_id):
    return host.call_api("GET", f"/v1/films/{film_id}")["source"]


def test_library_gauges_include_the_space_of_an_unfinished_download(environment, host, synthetic_film):
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=2)
    film_id = host.add_film(swarm.torrent_path)
    wait_until(
        lambda: host.call_api("GET", "/v1/hosts")["hosts"][0]["store"]["library_reserved_bytes"] >= 30e6, "space"
    )
    assert run_scenario("operator_actions.readLibraryUse", host, film_id) == ["30.0 MB"] * 2
    assert get_source_status(host, film_id)["stored_bytes"] < 29e6


def test_host_search_matches_the_address_as_typed(host):
    """The second query has the same numbers in another order."""
    queries = [host.address, ":".join(reversed(host.address.split(":")))]
    assert run_scenario("operator_actions.searchHosts", host, None, queries=queries) == [[host.address], []]


def test_host_of_an_idle_kept_film_is_not_said_to_own_none(environment, tmp_path):
    host = environment.start_host()
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=20, size_bytes=3_000_000)
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=50).torrent_path)
    wait_until(lambda: get_source_status(host, film_id)["state"] == "kept", "the film to be kept")
    run_scenario("operator_actions.showHostOfIdleKeptFilm", host, film_id)


def test_film_without_peers_is_not_shown_as_fetching(environment, synthetic_film):
    host = environment.start_host()
    swarm = environment.start_swarm(synthetic_film.path, throughput_ratio=2)
    film_id = host.add_film(swarm.torrent_path)
    run_scenario("operator_actions.showLossOfPeers", host, film_id, swarm_pid=swarm.pid)


def test_two_links_of_a_member_can_be_told_apart(host, film_id):
    for _ in range(2):
        open_link(host, film_id)
    run_scenario("operator_actions.distinguishLinks", host, film_id)


def test_run_that_waits_for_a_dead_swarm_uses_no_encoder(environment, swarm):
    host = environment.start_host(CONFIG | {"source.fetch_without_viewers": False})
    film_id = host.add_film(swarm.torrent_path)
    swarm.kill()
    host.open_viewing(film_id, position_s=300)
    run_scenario("operator_actions.showIdleEncoders", host, film_id)


def test_revoke_command_names_a_member_whose_name_differs_in_case(host, film_id):
    open_link(host, film_id)
    assert '"bob" is watching and still has access' in run_on_host(host, "revoke", "--member", "Bob").stderr
    assert "still has access" not in run_on_host(host, "revoke", "--member", "bob").stderr


def test_film_that_is_being_indexed_is_counted_once(host, swarm):
    swarm.kill()
    film_id = host.post_torrent(swarm.torrent_path)
    wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}")["source"].get("reason"), "the source's state")

    def count_films():
        counts = host.call_api("GET", "/v1/health")["counts"]
        return counts.get("film_indexing", 0) + counts.get("fetching_films", 0)

    # A report is cached for a moment.
    time.sleep(3)
    assert count_films() == 1


def test_film_that_does_not_fit_is_explained_in_megabytes(environment, swarm):
    host = environment.start_host(CONFIG | {"store.quota_bytes": 20_000_000})
    film_id = host.add_film(swarm.torrent_path)
    source_path = f"/v1/films/{film_id}"
    wait_until(lambda: "does not fit" in host.call_api("GET", source_path)["source"]["reason"], "the refusal")
    assert re.search(r"room for \d+\.\d MB more", host.call_api("GET", source_path)["source"]["reason"])


def test_uploads_complete_a_torrent_are_not_repeated_and_must_be_whole(host, tmp_path):
    video = make_synthetic_film(tmp_path / "video.mkv", duration_s=60, size_bytes=10_000_000).path.read_bytes()
    files = {"A.txt": b"a" * 999, "Film.1999.mkv": vary_film(video, 1)}
    film_id = host.post_torrent(write_torrent(write_tree(tmp_path / "Film.1999", files)))
    sample = make_sample_film(tmp_path / "sample.mkv", 4, "160x90").path.read_bytes()
    others = {"Renamed.mkv": files["Film.1999.mkv"], "Other.mkv": vary_film(video, 2), "Half.mkv": sample[:-5000]}
    write_tree(tmp_path, others)
    steps = [
        [[str(tmp_path / "Film.1999" / name) for name in files], "Added Film (1999)."],
        [[str(tmp_path / "Renamed.mkv")], "The library already has Film (1999)."],
        [[str(tmp_path / "Other.mkv")], "Added Other."],
        [[str(tmp_path / "Half.mkv")], f"its header declares {len(sample)}"],
    ]

    run_scenario("operator.uploadSelections", host, None, steps=steps)

    films = list_films(host)
    assert list(films) == ["Film (1999)", "Other"] and films["Film (1999)"]["film_id"] == film_id
    assert read_film_files(host, film_id) == {"Film.1999.mkv": files["Film.1999.mkv"]}
