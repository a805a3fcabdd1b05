"""Chromium ends playback at an AAC frame that does not decode, so a copy must have none."""

import random

import pytest

from harness import run_command


@pytest.mark.parametrize("channel_count", [2, 6])
def test_chromium_plays_a_copy_of_damaged_aac_to_its_end(environment, host, open_page, tmp_path, channel_count):
    path = tmp_path / "film.mp4"
    inputs = "-v error -f lavfi -i testsrc2=s=128x72:r=24:d=8 -f lavfi -i anoisesrc=r=48000:d=8:seed=1"
    run_command("ffmpeg", *f"{inputs} -c:v libx264 -g 48 -c:a aac -ac {channel_count}".split(), path)
    options = "-v error -select_streams a -show_entries packet=pos -of default=nw=1:nk=1"
    content, generator = bytearray(path.read_bytes()), random.Random(1)
    for offset in run_command("ffprobe", *options.split(), path).split()[20::3]:
        content[int(offset) + generator.randrange(100)] ^= generator.randrange(1, 256)
    path.write_bytes(content)
    film_id = host.add_film(environment.start_swarm(path, throughput_ratio=50).torrent_path)
    link = host.call_api("POST", "/v1/viewings", json={"film_id": film_id, "rendition": "source", "plain": True})

    outcome = open_page(host, film_id).run_script(
        f"""const source = new MediaSource();
        video.src = URL.createObjectURL(source);
        await new Promise((resolve) => (source.onsourceopen = resolve));
        const buffer = source.addSourceBuffer('audio/mp4; codecs="mp4a.40.2"');
        for (const name of ["init.mp4", "0.m4s", "1.m4s", "2.m4s", "3.m4s"]) {{
          const response = await fetch(new URL(`audio-0-source/${{name}}`, "{link["playlist_url"]}"));
          buffer.appendBuffer(await response.arrayBuffer());
          await new Promise((resolve) => (buffer.onupdateend = resolve));
          if (video.error) return video.error.message;
        }}
        source.endOfStream();
        video.playbackRate = 4;
        video.play().catch(() => {{}});
        await new Promise((resolve) => (video.onended = video.onerror = resolve));
        return video.error?.message ?? Math.round(video.currentTime);"""
    )
    assert outcome == 8
