"""Each check of the independent audit finds a violation that is planted in an otherwise clean history."""

import pytest

from audit.checker.causes import Causes
from audit.checker.history import History, read_log_events
from audit.checker.references import describe_content
from audit.checker.report import find_violations
from audit.client.film import Film
from audit.records import SegmentKey, SpanKey, compute_digest

CONTENT = bytes(range(200))
DIGEST = compute_digest(CONTENT)
KEY = SegmentKey("film", "360p", 5)
SEGMENT = {"host": "a", "film": "film", "rendition": "360p", "index": 5}
REFUSAL = {
    "status": 503,
    "headers": {"Retry-After": "1", "Cache-Control": "no-store"},
    "reply": {"error": "stale_generation", "retryable": True, "message": ""},
}
OPEN_REPLY = {"viewer_key": "v", "generation": 1, "base_urls": [f"http://{host}/v" for host in "abc"]}
PARTIAL_REPLY = {"status": 206, "range": "bytes=0-99", "headers": {"Content-Range": "bytes 0-99/200"}}
INTERVAL_SPAN = SpanKey("film", "source", 3, 6)
FILE_SPAN = SpanKey("film", "original", 10, 20)
SPAN_DIGESTS = dict.fromkeys([INTERVAL_SPAN, FILE_SPAN, SpanKey("film", "original", 0, 1 << 20)], DIGEST)
CHUNK = ["film", "file-default-200", 0, DIGEST]
REVOKED_REPLY = {"status": 410, "reply": {"error": "viewing_closed", "reason": "member_revoked"}}


def make_record(record_type, time, **fields):
    return {"type": record_type, "time": time, **SEGMENT, **fields}


def make_request(start, duration_s=0.01, **fields):
    defaults = {"kind": "segment", "method": "GET", "viewer": "v", "generation": 2, "status": 200, "headers": {}}
    return make_record("request", start + duration_s, start=start, **{**defaults, "digest": DIGEST, **fields})


def make_statement(start, generation=2):
    body = {"generation": generation, "state": "playing", "rendition": "360p"}
    return make_request(start, kind="statement", body=body)


def make_change(time, **fields):
    return make_record("placement_changed", time, **{"run_id": "run-1", "cause": "statement", "viewer": "v", **fields})


def make_begin(time, **fields):
    return make_record("segment_begun", time, **{"run_id": "run-1", "slot": 0, **fields})


def make_clean_records():
    return [
        make_record("client", 0, phases=[["quiet", 10, 60]]),
        make_record("host", 0, encoder_budget=3),
        make_record("sample", 1, workers=[1, 2, 3]),
        make_request(1, kind="open", body={"rendition": "360p"}, reply=OPEN_REPLY),
        make_statement(2),
        make_change(2.1, run_id="run-0"),
        make_change(2.1),
        make_begin(2.2),
        make_record("segment_saved", 3),
        make_request(4),
        make_request(4, digest=compute_digest(CONTENT[:100]), **PARTIAL_REPLY),
        make_request(5, generation=1, **REFUSAL),
        make_statement(30),
        make_record("ownership_started", 1),
        make_record("timeline", 0, segment_starts_s=[0, 2, 4, 6, 8], seek_points=[0, 2]),
        make_record("inventory", 201, segments=[[*KEY, DIGEST]], chunks=[]),
        make_record("fault", 202, kind="fleet_restart", start=200),
        make_record("finished", 300),
        make_record("finished", 300, host=None),
    ]


def list_failed_checks(planted_records):
    history = History()
    for record in make_clean_records() + planted_records:
        history.add_record(record)
    violations = find_violations(history, Causes(history), {KEY: describe_content(CONTENT)}, SPAN_DIGESTS)
    return sorted({violation.check for violation in violations})


def make_expiry_after_close(faulty_hosts, fault_kind="kill", fault_start=32, expiry_time=100):
    """Host a acknowledges the close at 31 s, one second after the last statement."""
    faults = [make_record("fault", 50, kind=fault_kind, start=fault_start, host=host) for host in faulty_hosts]
    return [make_request(31, kind="close", body=None), *faults, make_change(expiry_time, cause="expiry")]


def make_change_after_loss(request_time, change_time, **fields):
    """The segment's only copy is destroyed at 100 s, and it is saved again at 140 s."""
    return [
        make_record("fault_start", 99, kind="empty_disk"),
        make_record("inventory", 100, segments=[]),
        make_record("fault", 101, kind="empty_disk", start=99),
        make_request(request_time, **REFUSAL),
        make_change(change_time, cause="fault", **fields),
        make_record("segment_saved", 140),
    ]


def make_alternation(interval_s):
    return [make_begin(16 + step * interval_s, run_id=f"run-{step % 2}", index=6 + step) for step in range(10)]


def make_fault(time, **fields):
    return make_record("fault", time, **{"kind": "pause", "start": time - 1, **fields})


def make_move_after_drain(drained_host, fault_kind="terminate", action="moved"):
    """Host d has the run."""
    dispatch = make_record("run_dispatched", 3, run_id="run-1", named_host="d")
    change = make_record("placement_changed", 100, run_id="run-1", cause="operator", action=action)
    return [dispatch, change, make_fault(99, kind=fault_kind, host=drained_host)]


def make_seek_point(min_s, max_s, position_s, index):
    query = {"position_s": (min_s + max_s) / 2, "min_s": min_s, "max_s": max_s}
    return [make_request(6, kind="seek_point", query=query, reply={"position_s": position_s, "index": index})]


def make_link_use(start, duration_s=0.01, issued_at=100, revocation=None, **fields):
    """A member opens a link at 101 s, and uses it at start. The member is revoked at 110 s."""
    token = {"member": "m", "issue_start": issued_at, "issue_end": issued_at}
    reply = OPEN_REPLY | {"viewer_key": "link"}
    return [
        make_request(max(101, issued_at), kind="open_link", body={}, reply=reply, viewer=None, **token),
        make_request(110, kind="revoke", **(revocation or {"revoked_member": "m"})),
        make_request(start, duration_s, kind="access_probe", viewer="link", **fields),
    ]


def make_source_report(time, state="kept", copy_count=2):
    source = {"state": state, "size_bytes": 200, "copy_count": copy_count}
    return make_request(time, kind="film_status", reply={"source": source})


def make_library(chunks_by_host, *last_report, is_readable=True):
    """The film is reported as kept at 6 s, and read at 210 s."""
    inventories = [
        make_record("inventory", 299, host=host, segments=[[*KEY, DIGEST]], chunks=chunks)
        for host, chunks in chunks_by_host.items()
    ]
    read = make_record("file_read", 210, is_complete=is_readable, is_stalled=not is_readable)
    return [make_source_report(6), read, make_source_report(220, *last_report), *inventories]


def make_damaged_chunks(removal_time):
    """Hosts a and b reject their damaged copies at removal_time. The film is reported as kept at 100 s, and is lost."""
    records = [*make_library({"a": []}, "incomplete", 0), make_source_report(100)]
    for host in "ab":
        records.append(make_record("damage", 7, host=host, key=CHUNK[:3], digest="damaged"))
        records.append(make_record("source_chunk_removed", removal_time, host=host, index=0, reason="checksum"))
    return records


def make_slow_wait(*records, state="kept", rendition="source"):
    """A viewer waits for its segment from 100 s to 105 s."""
    inventory = make_record("inventory", 299, segments=[[*KEY, DIGEST]], chunks=[CHUNK])
    return [
        make_source_report(6, state),
        inventory,
        make_request(100, 5, is_awaited=True, rendition=rendition, **REFUSAL),
        *records,
    ]


def make_job(start, end, cpu_s, **fields):
    fields = {"rendition": "source", "run_id": "", **fields}
    return [make_begin(start, **fields), make_record("segment_encoded", end, cpu_s=cpu_s, **fields)]


def make_busy_slots(cpu_times_s):
    return [record for index, cpu_s in enumerate(cpu_times_s) for record in make_job(90, 106, cpu_s, index=100 + index)]


@pytest.mark.parametrize(
    "check, planted_records",
    [
        ("wrong_bytes_served", [make_request(6, digest="other")]),
        ("wrong_bytes_served", [make_request(6, digest=compute_digest(CONTENT[1:101]), **PARTIAL_REPLY)]),
        ("wrong_bytes_stored", [make_record("inventory", 100, segments=[[*KEY, "other"]])]),
        ("saved_segment_lost", [make_record("inventory", 100, segments=[])]),
        ("last_copy_dropped", [make_record("segment_removed", 100, reason="moved")]),
        ("intact_segment_removed", [make_record("segment_removed", 100, reason="checksum")]),
        ("served_before_saved", [make_request(2.5)]),
        ("not_served_after_restart", [make_record("refetch", 250, unserved=[KEY])]),
        ("stale_request_answered", [make_request(6, generation=1)]),
        ("stale_request_answered", [make_request(6, generation=1, status=304)]),
        ("stale_request_answered", [make_request(6, generation=1, method="HEAD")]),
        ("held_request_answered", [make_request(1.5, 2, generation=1)]),
        ("held_request_not_refused", [make_request(1.5, 7, generation=1, **REFUSAL)]),
        ("change_without_cause", [make_change(30.1)]),
        ("change_without_cause", [make_change(30.1, cause="fault")]),
        ("change_without_cause", [make_change(50, cause="expiry")]),
        ("change_without_cause", [make_change(100, cause="expiry")]),
        ("change_without_cause", [make_change(2.1, rendition="720p")]),
        ("change_without_cause", [make_change(2.1, viewer="other")]),
        ("change_without_cause", make_expiry_after_close([])),
        ("change_without_cause", make_expiry_after_close(["a", "other"])),
        ("change_without_cause", make_expiry_after_close(["b", "c"])),
        ("change_without_cause", make_expiry_after_close(["a", "b"], fault_kind="pause")),
        ("change_without_cause", make_expiry_after_close(["a", "b"], fault_start=46)),
        ("change_without_cause", make_expiry_after_close(["a", "b"], expiry_time=80)),
        ("change_without_cause", make_expiry_after_close(["a", "b"], expiry_time=110)),
        ("change_without_cause", make_change_after_loss(130, 135)),
        ("change_without_cause", make_change_after_loss(130, 130.1, rendition="720p")),
        ("change_without_cause", make_change_after_loss(150, 150.1)),
        ("change_without_cause", [*make_change_after_loss(130, 130.1), make_record("segment_saved", 4, host="b")]),
        ("change_without_cause", [make_change(100), make_fault(99, host="d")]),
        ("change_without_cause", [make_change(100), make_fault(99, host=None, kind="etcd")]),
        ("change_without_cause", [make_change(100), make_fault(99, host=None, kind="partition", hosts=["d"])]),
        ("change_without_cause", [make_change(100, cause="fault", viewer="v"), make_fault(99, host="d")]),
        ("change_without_cause", make_move_after_drain("e")),
        ("change_without_cause", make_move_after_drain("d", fault_kind="pause")),
        ("change_without_cause", make_move_after_drain("d", action="cancelled")),
        ("run_repositioned", [make_begin(100, index=4), make_fault(99, host="b")]),
        ("wrong_bytes_on_link", [make_request(6, kind="link_media", span=INTERVAL_SPAN, digest="other")]),
        ("wrong_bytes_on_link", [make_request(6, kind="link_media", span=FILE_SPAN, status=206, digest="other")]),
        ("wrong_seek_point", make_seek_point(1, 3, 4, 2)),
        ("wrong_seek_point", make_seek_point(1, 5, 2, 1)),
        ("wrong_seek_point", make_seek_point(1, 5, 3, 1)),
        ("wrong_seek_point", make_seek_point(1, 5, 4.5, 2)),
        ("revoked_access_served", make_link_use(115.1)),
        ("revoked_access_served", make_link_use(109, 6.1)),
        ("revoked_access_served", make_link_use(115.1, revocation={"revoked_viewer": "link"})),
        ("revoked_access_served", [*make_link_use(130), make_fault(129.9, kind="old_disk", start=109)]),
        ("revoked_access_served", [*make_link_use(130), make_fault(140, kind="partition", start=120)]),
        ("wrong_source_stored", make_library({"a": [CHUNK], "b": [[*CHUNK[:3], "other"]]})),
        ("kept_film_lost", make_library({"a": [], "b": []}, "incomplete", 0)),
        ("kept_film_lost", [*make_library({"a": []}, "incomplete", 0), make_fault(100, kind="empty_disk")]),
        ("kept_film_lost", make_damaged_chunks(removal_time=8)),
        ("source_state_wrong", make_library({"a": [CHUNK], "b": []})),
        ("kept_film_not_repaired", make_library({"a": [CHUNK], "b": []}, "degraded", 1)),
        ("kept_film_unreadable", make_library({"a": [CHUNK], "b": [CHUNK]}, is_readable=False)),
        ("starved", make_slow_wait()),
        ("starved", make_slow_wait(make_fault(101, host="d"))),
        ("starved", make_slow_wait(*make_busy_slots([9, 9, 0.1]))),
        ("starved", make_slow_wait(*make_busy_slots([9, 9, 9]), rendition="360p")),
        ("unstated_rendition_encoded", [make_begin(6, rendition="720p")]),
        ("run_not_logged", [make_begin(6, run_id="other")]),
        ("run_repositioned", [make_begin(6, index=4)]),
        ("run_repositioned", [make_begin(6, index=6, host="b")]),
        ("work_discarded", [make_record("segment_abandoned", 30.1, cpu_s=1)]),
        ("alternation_too_frequent", make_alternation(interval_s=4)),
        ("over_budget", [make_record("sample", 6, workers=[1, 2, 3, 4])]),
        ("hold_exceeded", [make_request(6, 15.1)]),
        ("hold_exceeded", [make_request(6, 19), make_record("fault", 10, kind="pause", start=7)]),
        ("connection_failed", [make_request(6, status=0, failure="IncompleteRead")]),
        ("refusal_not_retryable", [make_request(6, status=500)]),
        ("refusal_not_retryable", [make_request(6, generation=1, status=409)]),
        ("refusal_not_retryable", [make_request(6, **{**REFUSAL, "headers": {}})]),
        ("host_failed", [make_record("crash", 6)]),
        ("record_incomplete", [make_request(6, host="b")]),
    ],
)
def test_planted_violation_is_found(check, planted_records):
    assert list_failed_checks(planted_records) == [check]


@pytest.mark.parametrize(
    "planted_records",
    [
        [],
        [make_change(90.1, cause="expiry")],
        [make_change(100, cause="expiry"), make_record("fault", 8, kind="kill", start=7)],
        [make_request(6, 19), make_record("fault", 12, kind="pause", start=7)],
        [make_record("fault_start", 99, kind="empty_disk"), make_record("inventory", 100, segments=[])],
        make_expiry_after_close(["a", "b"]),
        make_change_after_loss(130, 130.1),
        make_alternation(interval_s=10),
        [make_change(100), make_fault(99, host="b")],
        [make_change(100, viewer="other"), make_fault(99)],
        [make_request(6, kind="link_media", span=INTERVAL_SPAN)],
        make_move_after_drain("d"),
        make_seek_point(1, 5, 4, 2),
        make_seek_point(1, 3, 2, 1),
        make_link_use(114.9),
        make_link_use(120, **REVOKED_REPLY),
        make_link_use(120, issued_at=111),
        make_link_use(120, revocation={"revoked_member": "m", "status": 202}),
        [*make_link_use(130), make_fault(126, kind="partition", start=109)],
        make_library({"a": [CHUNK], "b": [CHUNK]}),
        [*make_library({"a": []}, "incomplete", 0), *(make_fault(100, kind="old_disk", host=host) for host in "ab")],
        make_damaged_chunks(removal_time=110),
        make_slow_wait(state="fetching"),
        make_slow_wait(make_fault(101, host="b")),
        make_slow_wait(*make_busy_slots([9, 9, 9])),
        make_slow_wait(*make_job(101.5, 105, 1)),
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []


@pytest.mark.parametrize("fields", [{"issued_at": 111}, {"revocation": {"revoked_member": "other"}}])
def test_refusal_of_access_that_was_not_revoked_is_found(fields):
    assert "unrevoked_access_refused" in list_failed_checks(make_link_use(120, **fields, **REVOKED_REPLY))


def test_log_times_are_corrected_for_a_clock_jump(tmp_path):
    log_path = tmp_path / "host.log"
    log_path.write_text('{"event": "before", "time": 10.25}\n{"event": "after", "time": 3610.5}\n')
    samples = [{"time": 10, "log_size": 0, "clock_error_s": 0}, {"time": 11, "log_size": 99, "clock_error_s": 3600}]
    assert [event["time"] for event in read_log_events(log_path, samples)] == [10.25, 10.5]


def test_segment_indexes_follow_the_media_playlist():
    description = {"film_id": "film", "duration_s": 7, "renditions": [{"id": "360p"}], "tracks": []}
    playlist = "#EXTM3U\n#EXTINF:1.500000,\n0.m4s\n#EXTINF:3.000000,\n1.m4s\n#EXTINF:2.500000,\n2.m4s\n#EXT-X-ENDLIST\n"
    film = Film(description, playlist, popularity_rank=0)
    assert [film.find_segment_index(position_s) for position_s in (0, 1.4, 1.5, 4.4, 4.5, 9)] == [0, 0, 1, 1, 2, 2]
