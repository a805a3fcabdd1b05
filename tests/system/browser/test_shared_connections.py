"""Players that share one browser's HTTP/1.1 connections to a host, as those of several tabs do."""

import pytest

from harness.browser import make_numbered_film


@pytest.mark.xfail(strict=False, raises=TimeoutError, reason="waiting players hold all six connections of the browser")
def test_waiting_players_delay_no_other_request(environment, host, open_page, tmp_path):
    film = make_numbered_film(tmp_path / "film.mkv", duration_s=60, size="640x360")
    host.stop()
    host.config["source.fetch_without_viewers"] = False
    host.start()
    swarm = environment.start_swarm(film, throughput_ratio=8, piece_bytes=16384)
    film_id = host.add_film(swarm.torrent_path)
    page = open_page(host, film_id)
    swarm.pause()

    duration_s = page.run_script(
        """const { serverUrl, token, filmId } = settings;
        const requestFilm = () =>
            fetch(`${serverUrl}/v1/films/${filmId}`, {headers: {Authorization: `Bearer ${token}`}});
        const film = await (await requestFilm()).json();
        await startPlayer({positionS: 40});
        for (let count = 0; count < 3; count += 1) {
            new player.constructor(document.createElement("video"), {serverUrl, token, film, positionS: 40});
        }
        await sleepFor(1);
        const startMs = performance.now();
        await requestFilm();
        return (performance.now() - startMs) / 1000;"""
    )

    if duration_s > 4:
        raise TimeoutError(f"the request took {duration_s} s; expected at most 4 s")
