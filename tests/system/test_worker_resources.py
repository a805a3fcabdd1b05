"""Workers that cannot allocate memory or create threads."""

import resource
import subprocess
from pathlib import Path

import pytest

from harness import get_binary, run_command, wait_until
from harness.films import Film


@pytest.fixture(autouse=True)
def skip_under_sanitizers():
    if b"__sanitizer_" in Path(get_binary("playhead-worker")).read_bytes():
        pytest.skip("a sanitizer's shadow memory exceeds any RLIMIT_DATA")


def test_a_failed_allocation_never_changes_a_segment(tmp_path):
    film = Film(tmp_path / "film.mkv", "x264")
    arguments = (
        "-v error -f lavfi -i testsrc2=s=480x270:r=24:d=1 -vf scale=3840:2160:flags=neighbor -threads 2"
        " -pix_fmt yuv420p10le -c:v libx264 -preset ultrafast -refs 16"
    )
    run_command("ffmpeg", *arguments.split(), film.path)
    expected = film.compute_reference("360p", 0)
    command = [get_binary("playhead-worker"), "reference", film.path, "--rendition=360p", "--index=0"]
    errors = set()
    for limit_mib in range(400, 880, 48):
        result = subprocess.run(["prlimit", f"--data={limit_mib << 20}", *command], capture_output=True)
        is_wrong = result.returncode == 0 and result.stdout != expected
        assert not is_wrong, f"limit_mib={limit_mib}"
        errors.add(result.stderr)
    assert any(b"allocate" in error for error in errors)


def test_a_failed_thread_creation_does_not_mark_a_segment_as_damaged(environment, sample_film):
    swarm = environment.start_swarm(sample_film.path, throughput_ratio=100, corrupt_fraction=0)
    host = environment.start_host({"encoder.backend": "x264", "encoder.budget": 1})
    film_id = host.add_film(swarm.torrent_path)
    for worker in wait_until(host.list_encoders, "an encoder worker"):
        resource.prlimit(worker.pid, resource.RLIMIT_DATA, (80 << 20, 80 << 20))

    viewing = host.open_viewing(film_id)
    host.wait_for_event("job_failed")

    assert viewing.fetch_segment(0) == sample_film.compute_reference("360p", 0)
