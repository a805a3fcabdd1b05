"""Members' state and the stream limit, in a fleet of processes."""

from harness import make_synthetic_film, wait_until
from harness.commands import get_output, run_on_host
from harness.viewing import Viewing

MEMBER_COUNT = 12


def call_as_member(host, token, method, path, **options):
    return host.call_api(method, path, None, headers={"Authorization": f"Bearer {token}"}, **options)


def add_film(host, directory):
    film = make_synthetic_film(directory / "Film.mkv", size_bytes=3_000_000)
    return get_output(run_on_host(host, "add", film.path)).strip()


def test_positions_and_devices_survive_the_loss_of_a_site(environment, tmp_path):
    cluster = environment.start_cluster(0)
    cluster.hosts = [environment.start_host(cluster.config | {"cluster.site": site}) for site in "aabbcc"]
    cluster.wait_until_converged()
    lost_hosts, (first, *_, last) = cluster.hosts[:2], cluster.hosts[2:]
    path = f"/v1/me/films/{add_film(first, tmp_path)}"
    tokens = [first.make_token("viewer", "--member", str(number)) for number in range(MEMBER_COUNT)]
    urls = [call_as_member(lost_hosts[0], token, "POST", "/v1/me/devices")["url"] for token in tokens]
    for number, token in enumerate(tokens):
        call_as_member(lost_hosts[1], token, "PUT", path, json={"position_s": 100 + number})

    for host in lost_hosts:
        host.kill()

    for number, (token, url) in enumerate(zip(tokens, urls)):
        (item,) = call_as_member(first, token, "GET", "/v1/me/continue")["items"]
        assert item["position_s"] == 100 + number
        assert first.call_api("GET", url.removeprefix(lost_hosts[0].url) + "manifest.json", None)["id"]
        call_as_member(first, token, "PUT", path, json={"position_s": 200 + number})
        assert call_as_member(last, token, "GET", "/v1/me/continue")["items"][0]["position_s"] == 200 + number


def test_a_further_stream_at_another_host_ends_the_members_oldest(environment, tmp_path):
    cluster = environment.start_cluster(3, {"edge.max_streams_per_member": 1})
    film_id = add_film(cluster.hosts[0], tmp_path)

    def open_viewing(host, member):
        body = {"film_id": film_id, "position_s": 0, "rendition": "360p"}
        token = host.make_token("viewer", "--member", member)
        return Viewing(call_as_member(host, token, "POST", "/v1/viewings", json=body), 0, "360p")

    def play_viewing(viewing):
        """Return the reason of a refusal, or None."""
        viewing.statement |= {"state": "playing", "sequence": viewing.statement["sequence"] + 1}
        response = viewing.put_statement(viewing.statement)
        return response.json()["reason"] if response.status_code == 410 else None

    oldest, other_member = open_viewing(cluster.hosts[0], "ada"), open_viewing(cluster.hosts[0], "bob")
    play_viewing(oldest)
    newest = open_viewing(cluster.hosts[1], "ada")

    def list_refusals():
        reasons = [play_viewing(viewing) for viewing in (oldest, other_member, newest)]
        return any(reasons) and reasons

    assert wait_until(list_refusals, "a viewing to be refused") == ["stream_limit", None, None]
