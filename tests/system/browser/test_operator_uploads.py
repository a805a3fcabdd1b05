"""The operator page tells what becomes of an upload."""

from harness import make_synthetic_film
from harness.browser import run_scenario


def test_an_upload_shows_why_it_waits_also_after_another_view_and_names_an_omitted_file(host, tmp_path):
    video_path = make_synthetic_film(tmp_path / "Film.mkv", duration_s=20, size_bytes=1_500_000).path
    subtitle_path = tmp_path / "Film.en.srt"
    subtitle_path.write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    run_scenario(
        "operator_uploads.leaveHeldUpload", host, None, video_path=str(video_path), subtitle_path=str(subtitle_path)
    )
