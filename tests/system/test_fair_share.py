"""Members share a host's encoders."""

from harness import make_synthetic_film, wait_until
from harness.http import get_error_code
from harness.viewing import Viewing


def open_viewing(host, member, film_id, position_s):
    """Each call makes a new token."""
    headers = {"Authorization": f"Bearer {host.make_token('viewer', '--member', member)}"}
    body = {"film_id": film_id, "position_s": position_s, "rendition": "1080p"}
    response = host.send_request("POST", "/v1/viewings", None, headers=headers, json=body)
    return Viewing(response.json(), position_s, "1080p")


def test_member_with_every_encoder_yields_to_another(environment, tmp_path):
    film = make_synthetic_film(tmp_path / "film.mkv", duration_s=1200, size_bytes=20_000_000)
    swarm = environment.start_swarm(film.path, throughput_ratio=200)
    host = environment.start_host({"encoder.cores": 4, "encoder.simulated_cost": "sleep"})
    film_id = host.add_film(swarm.torrent_path)
    for position_s in (0, 200, 400):
        viewing = open_viewing(host, "many", film_id, position_s)
        viewing.fetch_segment(position_s // 2)
        viewing.send_statement(state="playing")
    surplus = open_viewing(host, "many", film_id, 600)
    wait_until(lambda: get_error_code(surplus.request_segment(300)) == "over_capacity", "the surplus to be refused")
    assert host.send_request("GET", "/metrics").text.count("playhead_runs_throttled_total") == 0

    other = open_viewing(host, "other", film_id, 800)
    other.fetch_segment(400)
    other.seek(1000)
    other.fetch_segment(500)
    assert "\nplayhead_runs_throttled_total " in host.send_request("GET", "/metrics").text
    assert get_error_code(surplus.request_segment(300)) == "over_capacity"
