"""A streamed response breaks, and the saved segment has the same bytes or others."""

import pytest

# The byte at index 23 is the last of the first fragment's sequence number, which no browser checks.
BREAK_FIRST_RESPONSE = """
const fetchResponse = fetch;
let isPending = true;
window.fetch = async (url, options) => {
    const response = await fetchResponse(url, options);
    if (!(isPending && response.ok && url.includes("/360p/0.m4s"))) {
        return response;
    }
    const bytes = new Uint8Array(await response.arrayBuffer());
    isPending = false;
    bytes[23] += difference;
    const body = new ReadableStream({start(controller) {
        controller.enqueue(bytes.subarray(0, -1));
        window.resetResponse = () => controller.error(new TypeError("reset"));
        options.signal.addEventListener("abort", resetResponse);
    }});
    return new Response(body, {headers: {"Playhead-Streamed": "true"}});
};
"""


@pytest.mark.parametrize("difference, expected_load_count", [(0, 1), (1, 2)])
def test_player_starts_anew_only_if_the_streamed_bytes_differ(host, swarm, open_page, difference, expected_load_count):
    page = open_page(host, host.add_film(swarm.torrent_path))
    status = page.run_script(
        f"""const difference = {difference};
        {BREAK_FIRST_RESPONSE}
        await startPlayer({{quality: "360p"}});
        await waitUntil(() => video.currentTime > 0);
        resetResponse();
        await waitForPlayback(3);
        return describePlayer();"""
    )
    assert (status["loadCount"], status["rendition"]) == (expected_load_count, "360p")
