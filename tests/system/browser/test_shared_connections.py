"""Players that share one browser's HTTP/1.1 connections to a host, as those of several tabs do."""

from harness.browser import make_numbered_film


def test_waiting_players_delay_no_other_request(environment, host, open_page, tmp_path):
    film = make_numbered_film(tmp_path / "film.mkv", duration_s=60, size="640x360")
    host.stop()
    host.config["source.fetch_without_viewers"] = False
    host.config["edge.hold_timeout_s"] = 12
    host.start()
    swarm = environment.start_swarm(film, throughput_ratio=8, piece_bytes=16384)
    film_id = host.add_film(swarm.torrent_path)
    page = open_page(host, film_id)
    swarm.pause()

    # Each player requests video and audio. No hold may have to end for the other request to get a connection.
    ended_holds = page.run_script(
        """const { serverUrl, token, filmId } = settings;
        const requestFilm = () =>
            fetch(`${serverUrl}/v1/films/${filmId}`, {headers: {Authorization: `Bearer ${token}`}});
        const film = await (await requestFilm()).json();
        const [heldUrls, endedHolds, sendRequest] = [new Set(), [], window.fetch];
        window.fetch = async (url, options) => {
            const isSegment = url.includes(".m4s") && heldUrls.add(url);
            const response = await sendRequest(url, options);
            isSegment && endedHolds.push(response.status);
            return response;
        };
        await startPlayer({positionS: 40});
        for (let count = 0; count < 3; count += 1) {
            new player.constructor(document.createElement("video"), {serverUrl, token, film, positionS: 40});
        }
        while (heldUrls.size < 6) {
            await sleepFor(0.05);
        }
        await requestFilm();
        return endedHolds;"""
    )

    assert ended_holds == []
