"""An idle host prepares a kept film by itself, with the real encoder."""

import pytest

from harness import Film, run_command, wait_until


@pytest.fixture(scope="module")
def hdr_film(tmp_path_factory):
    """Its three intervals of 10 s are red, green and blue."""
    path = tmp_path_factory.mktemp("film") / "film.mkv"
    arguments = (
        "-v error -f lavfi -i color=0x800000:s=854x480:r=4:d=10[a];color=0x008000:s=854x480:r=4:d=10[b];"
        "color=0x000080:s=854x480:r=4:d=10[c];[a][b][c]concat=3,scale=out_color_matrix=bt2020"
        " -c:v libx264 -preset ultrafast -g 8 -pix_fmt yuv420p10le"
        " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084"
    )
    run_command("ffmpeg", *arguments.split(), path)
    return Film(path, "x264")


def keep_film(environment, film, config):
    swarm = environment.start_swarm(film.path, throughput_ratio=100)
    host = environment.start_host({"encoder.backend": "x264", "encoder.scan_delay_s": 1, **config})
    film_id = host.add_film(swarm.torrent_path)
    host.wait_for_event("film_scanned")
    swarm.kill()
    return host, film_id


def read_tile_colors(jpeg, path):
    """Return the RGB value of each tile."""
    path.write_bytes(jpeg)
    options = "-vf format=rgb24,scale=5:5:flags=neighbor -f rawvideo -"
    pixels = run_command("ffmpeg", "-v", "error", "-i", path, *options.split())
    return [tuple(pixels[offset : offset + 3]) for offset in range(0, len(pixels), 3)]


def test_idle_host_prepares_thumbnails_and_the_start_of_every_rendition(environment, hdr_film):
    host, film_id = keep_film(environment, hdr_film, {"owner.idle_delay_s": 1})
    host.wait_for_event("idle_task_finished", task="starts")
    assert host.send_request("GET", f"/v1/films/{film_id}/thumbnails/0", "viewer").status_code == 200
    assert {event["cause"] for event in host.list_events("placement_changed")} == {"idle"}
    for rendition in ("480p", "360p"):
        viewing = host.open_viewing(film_id, rendition=rendition)
        assert viewing.request_segment(3).content == hdr_film.compute_reference(rendition, 3)
    assert [event["rendition"] for event in host.list_events("segment_begun", index=3)] == ["480p"]


def test_request_has_a_sheet_of_thumbnails_made(environment, hdr_film):
    host, film_id = keep_film(environment, hdr_film, {"owner.prepare_when_idle": False, "owner.idle_delay_s": 1})
    thumbnails = wait_until(lambda: host.call_api("GET", f"/v1/films/{film_id}").get("thumbnails"), "thumbnails")
    assert (thumbnails["count"], thumbnails["width"], thumbnails["height"]) == (3, 240, 134)

    def request_sheet(sheet, role="viewer"):
        return host.send_request("GET", thumbnails["url_template"].format(sheet=sheet), role)

    assert request_sheet(0).status_code == 404
    colors = read_tile_colors(
        wait_until(lambda: request_sheet(0), "the sheet").content, environment.directory / "0.jpg"
    )
    # Without tone mapping, the strongest channel would be 128.
    assert [color.index(max(color)) for color in colors[:3]] == [0, 1, 2]
    assert all(max(color) > 150 for color in colors[:3])
    assert all(max(color) < 8 for color in colors[3:])
    assert [request_sheet(sheet).status_code for sheet in (1, -1, "x")] == [404] * 3
    assert request_sheet(0, role=None).status_code == 401
    assert not host.list_events("placement_changed")
