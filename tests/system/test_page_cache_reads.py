"""A saved segment in the page cache is read by the thread that sends it, and verified like any other."""

import os

import pytest
from harness import run_command, wait_until
from harness.disk_faults import flip_bit, inject_fault


@pytest.fixture
def saved_segment(environment, synthetic_film):
    """Return a host that has just started, a viewing, and the path and reference bytes of its saved segment 0."""
    host = environment.start_host({"encoder.simulated_cost": "skip"})
    film_id = host.add_film(environment.start_swarm(synthetic_film.path, throughput_ratio=200).torrent_path)
    host.open_viewing(film_id, rendition="360p").fetch_segment(0)
    host.restart()
    (path,) = host.data_directory.glob("segments/*/*/360p/0.seg")
    path.read_bytes()
    return host, host.open_viewing(film_id, rendition="360p"), path, synthetic_film.compute_reference("360p", 0)


def test_cached_file_needs_no_blocking_read(saved_segment):
    host, viewing, path, expected = saved_segment
    if run_command("stat", "--file-system", "--format=%T", path).strip() not in (b"ext2/ext3", b"xfs", b"btrfs"):
        pytest.skip("the file system does not tell which reads would block")

    def is_served_despite_failing_reads():
        host.restart()
        viewing.fetch_segment(1)
        inode = wait_until(lambda: path.exists() and path.stat().st_ino, "the file")
        with inject_fault(host, "pread64", "error=EIO", [path]):
            path.read_bytes()
            return viewing.request_segment(0).content == expected and path.stat().st_ino == inode

    # The kernel may refuse any single lookup in its cache, and the scrub may be the first to read the file.
    assert any(is_served_despite_failing_reads() for _ in range(5))


@pytest.mark.parametrize(
    "damage",
    [
        pytest.param(lambda path: flip_bit(path, 1000), id="flipped_bit"),
        pytest.param(lambda path: flip_bit(path, 16), id="flipped_checksum_bit"),
        pytest.param(lambda path: os.truncate(path, path.stat().st_size - 1), id="truncated"),
        pytest.param(lambda path: path.write_bytes(path.with_stem("1").read_bytes()), id="other_segment"),
    ],
)
def test_damaged_cached_file_is_removed_and_encoded_again(saved_segment, damage):
    host, viewing, path, expected = saved_segment
    viewing.fetch_segment(1)
    damage(path)
    assert viewing.fetch_segment(0) == expected
    assert host.list_events("segment_removed", index=0, reason="checksum")


def test_file_that_leaves_the_page_cache_after_its_opening_is_read_from_the_disk(saved_segment):
    host, viewing, path, expected = saved_segment
    with inject_fault(host, "preadv2", "error=EAGAIN", [path]):
        assert viewing.request_segment(0).content == expected
    assert not host.list_events("segment_removed")
