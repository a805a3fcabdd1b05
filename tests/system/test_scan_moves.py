"""A film leaves corrections that a later scan revokes, and moves only while no host has a viewer of it."""

import ctypes
import json
import time

from harness import Film, run_command, wait_until
from harness.previous_release import rename_profile
from test_film_identity import remove_entries_from_disk, rewrite_as_earlier_release
from test_scan import CONFIG, get_film, make_late_caption_film, wait_for_index_state

PLAYHEAD_LEASE_S = 13


def format_checksum(text):
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.argtypes, compute_checksum.restype = [ctypes.c_char_p, ctypes.c_size_t], ctypes.c_uint64
    return f"{compute_checksum(text.encode(), len(text)):016x}"


def test_wrong_corrections_of_an_earlier_profile_are_revoked_without_a_viewer(environment, tmp_path):
    film = Film(tmp_path / "film.ts", "x264")
    inputs = "-f lavfi -i testsrc2=s=128x72:r=24:d=6 -f lavfi -i sine=r=48000:d=4 -map 0 -map 1 -map 1"
    run_command("ffmpeg", *f"-v error {inputs} -c:v libx264 -preset ultrafast -g 24 -c:a ac3".split(), film.path)
    cluster = environment.start_cluster(1, CONFIG | {"encoder.scan_delay_s": 3600})
    (host,) = cluster.hosts
    film_id = host.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    host.wait_until_recorded_as_kept(film_id)
    host.stop()
    # Release 0.4.0 took each of two tracks that end early for the other's continuation.
    moves = [{"id": 258, "offset": 0, "continued_id": 257}, {"id": 257, "offset": 0, "continued_id": 258}]
    corrections = json.dumps({"late_streams": moves})
    rewrite_as_earlier_release(
        cluster.etcd, film_id, profile="earlier", scanned_profile="earlier", index_corrections=corrections
    )
    remove_entries_from_disk(host)
    rename_profile(host, film_id, f"earlier~{format_checksum(corrections)}")
    host.config |= CONFIG
    host.start()

    host.wait_for_event("film_moved")
    wait_for_index_state(host, film_id, "confirmed")
    viewing = host.open_viewing(film_id)
    for track in ("audio-0", "audio-1"):
        assert viewing.fetch_segment(0, track) == film.compute_reference(track, 0)


def test_resumed_owner_waits_for_the_viewer_that_another_host_has_taken_over(environment, tmp_path):
    film = make_late_caption_film(tmp_path)
    cluster = environment.start_cluster(3, CONFIG | {"encoder.scan_delay_s": 5})
    film_id = cluster.add_film(environment.start_swarm(film.path, throughput_ratio=1000).torrent_path)
    (owner,) = (host for host in cluster.hosts if host.list_events("film_indexed"))
    edge = next(host for host in cluster.hosts if host is not owner)
    viewing = edge.open_viewing(film_id)

    def watch_until(condition, description):
        wait_until(lambda: (viewing.send_statement(state="paused"), condition())[1], description)

    def watch_for(duration_s):
        deadline = time.monotonic() + duration_s
        watch_until(lambda: time.monotonic() > deadline, "the end of the interval")

    watch_until(lambda: len(owner.list_events("film_indexed")) == 2, "the corrected index")
    owner.pause()
    watch_for(PLAYHEAD_LEASE_S + 1)
    # The owner's socket still holds renewals of the first viewing, but none of this one.
    previous_viewing, viewing = viewing, edge.open_viewing(film_id)
    watch_for(2)
    previous_viewing.close()
    owner.resume()
    watch_for(6)

    assert get_film(edge, film_id)["index_state"] == "sampled"
    viewing.close()
    wait_for_index_state(edge, film_id, "corrected")
