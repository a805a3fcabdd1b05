"""Stock players get HDR and surround sound through a plain link."""

import pytest

from harness import run_command


@pytest.fixture(scope="module")
def hdr_film(tmp_path_factory):
    """It has HDR10, and 5.1 in E-AC-3 and in DTS."""
    path = tmp_path_factory.mktemp("film") / "hdr.mkv"
    parameters = (
        "log-level=none:keyint=48:max-cll=1000,400"
        ":master-display=G(13250,34500)B(7500,3000)R(34000,16000)WP(15635,16450)L(10000000,50)"
    )
    arguments = (
        "-v error -f lavfi -i testsrc2=s=320x180:r=24 -f lavfi -i sine=r=48000 -t 12 -map 0 -map 1 -map 1"
        f" -c:v libx265 -preset ultrafast -x265-params {parameters} -pix_fmt yuv420p10le"
        " -colorspace bt2020nc -vf setparams=color_primaries=bt2020:color_trc=smpte2084"
        " -ac 6 -c:a:0 eac3 -c:a:1 dca -strict -2"
    )
    run_command("ffmpeg", *arguments.split(), path)
    return path


@pytest.fixture
def link(environment, hdr_film):
    host = environment.start_host({"encoder.backend": "x264"})
    film_id = host.add_film(environment.start_swarm(hdr_film).torrent_path)
    request = {"film_id": film_id, "rendition": "source", "plain": True}
    return host.call_api("POST", "/v1/viewings", "viewer", json=request)["playlist_url"]


def report_with_mpv(link, *options):
    fields = (
        "video-params/gamma video-params/primaries video-params/sig-peak audio-codec-name audio-params/channel-count"
    )
    message = "REPORT " + " ".join(f"${{={field}}}" for field in fields.split())
    common_options = "--no-config --no-ytdl --vo=null --ao=null --frames=12 --quiet".split()
    output = run_command("mpv", *common_options, f"--term-playing-msg={message}", *options, link).decode()
    transfer, primaries, peak, codec, channel_count = output.split("REPORT ")[1].split()[:5]
    # The peak is in units of 203 nits.
    return transfer, primaries, round(203 * float(peak)), codec, int(channel_count)


@pytest.mark.parametrize("user_agent", ["libmpv", "hls-player"], ids=["dash", "hls"])
def test_mpv_reports_hdr_and_six_channels(link, user_agent):
    assert report_with_mpv(link, f"--user-agent={user_agent}") == ("pq", "bt.2020", 1000, "eac3", 6)


def test_mpv_gets_dts_as_six_channels_of_ac3(link):
    assert report_with_mpv(link, "--aid=2")[3:] == ("ac3", 6)
