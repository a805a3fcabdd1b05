"""Which subtitles the player page shows, when, and how."""

import pytest

from harness import run_command
from harness.browser import make_numbered_film, run_scenario

on_each_browser = pytest.mark.parametrize("browser", ["chromium", "firefox-esr"])
ASS_HEADER = """[Script Info]
ScriptType: v4.00+
PlayResX: 640
PlayResY: 360

[V4+ Styles]
Format: Name, Fontname, Fontsize, PrimaryColour, Alignment, MarginL, MarginR, MarginV
Style: Default,Arial,36,&H0000FF00,9,0,32,18

[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
"""
RED_RECTANGLE = r"{\an7\pos(64,180)\c&H0000FF&\p1}m 0 0 l 128 0 128 72 0 72"


def write_film_with_subtitles(directory, tracks):
    """tracks maps the name of a subtitle file, which begins with its language, to its content and mkvmerge's flags."""
    numbered = make_numbered_film(
        directory / "numbered.mkv", 40, "640x360", "-filter:v hue=s=0 -preset ultrafast -g 48"
    )
    arguments = []
    for name, (content, flags) in tracks.items():
        (directory / name).write_text(content)
        arguments += ["--language", f"0:{name[:3]}", "--default-track-flag", "0:0", *flags.split(), directory / name]
    run_command("mkvmerge", "-q", "-o", directory / "film.mkv", "--no-subtitles", numbered, *arguments)
    return directory / "film.mkv"


def add_film_with_subtitles(environment, host, directory, tracks):
    return host.add_film(environment.start_swarm(write_film_with_subtitles(directory, tracks)).torrent_path)


@pytest.fixture
def forced_film_id(environment, host, tmp_path):
    tracks = {
        f"{language}.srt": (f"1\n00:00:00,000 --> 00:00:40,000\nForced {language}\n", "--forced-display-flag 0:1")
        for language in ("fre", "eng")
    }
    return add_film_with_subtitles(environment, host, tmp_path, tracks)


def test_forced_subtitles_follow_the_audio_until_the_member_chooses(host, forced_film_id):
    run_scenario("subtitles.followAudioLanguage", host, forced_film_id)


@pytest.mark.parametrize("browser, device", [("chromium", "phone"), ("firefox-esr", "desktop")])
def test_cues_clear_the_controls(host, forced_film_id, browser, device):
    run_scenario("subtitles.raiseCues", host, forced_film_id, browser, device)


def test_cues_show_once_across_switches_and_seeks(host, film_id):
    run_scenario("subtitles.showCuesOnce", host, film_id)


def test_cues_load_beside_the_picture_after_a_seek(host, film_id):
    run_scenario("subtitles.loadCuesBesidePicture", host, film_id)


@on_each_browser
def test_ass_styles_and_positions_are_drawn_unless_a_font_is_missing(environment, host, tmp_path, browser):
    def format_script(*texts):
        return ASS_HEADER + "".join(f"Dialogue: 0,0:00:00.00,0:00:40.00,Default,,0,0,0,,{text}\n" for text in texts)

    tracks = {"eng.ass": (format_script("Top right", RED_RECTANGLE), ""), "jpn.ass": (format_script("東京"), "")}
    film_id = add_film_with_subtitles(environment, host, tmp_path, tracks)
    bounds = run_scenario("subtitles.drawAssScript", host, film_id, browser)
    assert bounds["sign"] == pytest.approx({"left": 0.1, "top": 0.5, "right": 0.3, "bottom": 0.7}, abs=0.02)
    assert [bounds["dialogue"][edge] for edge in ("top", "right")] == pytest.approx([0.06, 0.95], abs=0.02)


def test_ass_is_drawn_without_frame_callbacks(environment, host, tmp_path):
    script = ASS_HEADER + "Dialogue: 0,0:00:00.00,0:00:10.00,Default,,0,0,0,,Line\n"
    script += f"Dialogue: 0,0:00:10.00,0:00:40.00,Default,,0,0,0,,{RED_RECTANGLE}\n"
    film_id = add_film_with_subtitles(environment, host, tmp_path, {"eng.ass": (script, "")})
    run_scenario("subtitles.drawAssWithoutFrameCallbacks", host, film_id)


def test_plain_cues_stay_until_a_slow_ass_renderer_has_drawn(environment, host, tmp_path):
    script = ASS_HEADER + "Dialogue: 0,0:00:00.00,0:00:40.00,Default,,0,0,0,,Line\n"
    film_id = add_film_with_subtitles(environment, host, tmp_path, {"eng.ass": (script, "")})
    run_scenario("subtitles.keepCuesUntilAssIsDrawn", host, film_id)


def test_member_is_told_if_the_ass_renderer_cannot_be_loaded(environment, host, tmp_path):
    script = ASS_HEADER + "Dialogue: 0,0:00:00.00,0:00:40.00,Default,,0,0,0,,Line\n"
    film_id = add_film_with_subtitles(environment, host, tmp_path, {"eng.ass": (script, "")})
    run_scenario("subtitles.explainPlainAss", host, film_id)


def test_ass_is_plain_without_its_glyphs_and_a_repeated_read_order_is_drawn(environment, host, tmp_path):
    def format_script(*texts):
        header = ASS_HEADER.replace("Arial", "DejaVu Serif")
        return header + "".join(f"Dialogue: 0,0:00:00.00,0:00:45.00,Default,,0,0,0,,{text}\n" for text in texts)

    tracks = {
        "ara.ass": (format_script("مرحبا"), "--attach-file /usr/share/fonts/truetype/dejavu/DejaVuSerif.ttf"),
        "geo.ass": (format_script("გამარჯობა", RED_RECTANGLE), ""),
    }
    path = write_film_with_subtitles(tmp_path, tracks)
    before, after = path.read_bytes().split(b"1,0,Default,")
    path.write_bytes(before + b"0,0,Default," + after)
    film_id = host.add_film(environment.start_swarm(path).torrent_path)
    bounds = run_scenario("subtitles.drawWithAttachedFont", host, film_id)
    assert bounds == pytest.approx({"left": 0.1, "top": 0.5, "right": 0.3, "bottom": 0.7}, abs=0.02)
