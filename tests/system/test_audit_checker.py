"""Each check of the independent audit finds a violation that is planted in an otherwise clean history."""

import pytest

from audit.checker.history import read_log_events
from audit.client.film import Film
from audit.records import SpanKey, compute_digest
from audit_histories import (
    CONTENT,
    OPEN_REPLY,
    PARTIAL_REPLY,
    REFUSAL,
    list_failed_checks,
    make_begin,
    make_change,
    make_fault,
    make_inventory,
    make_kept_film,
    make_record,
    make_request,
    make_source_report,
)

INTERVAL_SPAN = SpanKey("film", "source", 3, 6)
FILE_REPLY = {"kind": "link_media", "span": SpanKey("film", "original", 10, 20), "status": 206}
FILE_HEADERS = {"Content-Range": "bytes 10-19/200"}
REVOKED_REPLY = {"status": 410, "reply": {"error": "viewing_closed", "reason": "member_revoked"}}
OVER_CAPACITY = REFUSAL | {"reply": REFUSAL["reply"] | {"error": "over_capacity"}}
UNCONFIRMED_REVOCATION = {"revoked_member": "m", "status": 202, "host": "b"}


def make_expiry_after_close(faulty_hosts, fault_kind="kill", fault_start=32, expiry_time=100):
    """Host a acknowledges the close at 31 s, one second after the last statement."""
    faults = [make_record("fault", 50, kind=fault_kind, start=fault_start, host=host) for host in faulty_hosts]
    return [make_request(31, kind="close", body=None), *faults, make_change(expiry_time, cause="expiry")]


def make_change_after_loss(request_time, change_time, request=None, **fields):
    """The segment's only copy is destroyed at 100 s, and it is saved again at 140 s."""
    return [
        make_record("fault_start", 99, kind="empty_disk"),
        make_inventory(100),
        make_record("fault", 101, kind="empty_disk", start=99),
        make_request(request_time, **REFUSAL, **(request or {})),
        make_change(change_time, cause="fault", **fields),
        make_record("segment_saved", 140),
    ]


def make_part(time, action, **fields):
    return make_change(time, run_id="part", part_of="run-1", action=action, **fields)


def make_alternation(interval_s):
    return [make_begin(16 + step * interval_s, run_id=f"run-{step % 2}", index=6 + step) for step in range(10)]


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


def make_link_expiry(time, is_revoked=False):
    """A plain link is read every 10 s until 120 s, and its expiry changes a run at time."""
    token = {"member": "m", "issue_start": 100, "issue_end": 100}
    reply = OPEN_REPLY | {"viewer_key": "link"}
    return [
        make_request(100, kind="open_link", body={"rendition": "360p"}, reply=reply, viewer=None, **token),
        *(make_request(start, kind="link_media", span=INTERVAL_SPAN, viewer="link") for start in (100, 110, 120)),
        *([make_request(121, kind="revoke", revoked_viewer="link")] if is_revoked else []),
        make_change(time, cause="expiry", viewer="link"),
    ]


def make_discard_at_expiry():
    """Another viewing may expire at 30 s."""
    opening = make_request(-30, kind="open", body={"rendition": "360p"}, reply=OPEN_REPLY | {"viewer_key": "other"})
    return [opening, make_record("segment_abandoned", 32, cpu_s=1)]


def make_close_by_minority(*faults):
    """Host a closes the viewing at 50 s, and host b then knows it as closed."""
    return [
        make_request(50, status=410, reply={"reason": "partition"}),
        make_request(51, host="b", status=410),
        *faults,
    ]


def make_track_timeout(*records):
    refusal = REFUSAL | {"reply": REFUSAL["reply"] | {"error": "hold_timeout"}}
    return [*make_kept_film(), make_request(100, 7, rendition="subtitles-0", purpose="track", **refusal), *records]


def make_close_after_failed_open(revoked_member="m", time=127):
    """The open of member m fails at 120 s. A member is revoked at time, which closes a viewing with an unknown key."""
    token = {"member": "m", "issue_start": 119, "issue_end": 119}
    return [
        make_request(120, kind="open", body={"rendition": "360p"}, viewer=None, **token, **REFUSAL),
        make_request(time, kind="revoke", revoked_member=revoked_member),
        make_change(time + 0.1, cause="close", viewer="unknown"),
    ]


def make_slow_wait(*records, state="kept", rendition="source"):
    """A viewer waits for its segment from 100 s to 105 s."""
    wait = make_request(100, 5, is_awaited=True, rendition=rendition, **REFUSAL)
    return [*make_kept_film(), make_source_report(7, state), wait, *records]


def make_transcodes(hosts):
    """Each of hosts has a run of its own, which encodes a segment until 99 s."""
    runs = [{"host": host, "run_id": f"run-{host}", "rendition": "360p"} for host in hosts]
    return [record for run in runs for record in (make_change(2.1, run_id=run["run_id"]), *make_job(98, 99, 1, **run))]


def make_refusals(*records):
    """A viewer of a kept film is refused from 100 s to 105 s."""
    refusals = [make_request(100 + step / 4, is_awaited=True, index=500, **OVER_CAPACITY) for step in range(20)]
    return [*make_kept_film(), *refusals, *records]


def make_repetitions(event_name, count, interval_s):
    return [make_record(event_name, 100 + step * interval_s, run_id="run-1", cpu_s=0) for step in range(count)]


def make_change_in_long_fault(time):
    """The film's owner is cut off from 100 s to 190 s."""
    return [make_fault(190, kind="partition", start=100), make_change(time)]


def make_second_dispatch(*throttle_times):
    throttles = [make_record("run_throttled", time, run_id="run-1") for time in throttle_times]
    return [*throttles, make_record("run_dispatched", 101, run_id="run-1"), make_begin(102, index=6, host="b")]


def make_unthrottling(time):
    return make_record("run_unthrottled", time, run_id="run-1")


def make_move_of_throttled_run(*records):
    return [make_record("run_throttled", 90, run_id="run-1"), make_change(103, action="moved"), *records]


def make_expiry_after_failed_close(*records):
    return [make_request(31, kind="close", body=None, **REFUSAL), make_change(91, cause="expiry"), *records]


def make_refusal_beside_streams(refused_s, stream_count, *records, throttled_count=0):
    """A viewer is refused from 100 s on, while the greedy member's streams get a new segment every 2 s."""
    refusals = [make_request(100 + step / 4, is_awaited=True, **OVER_CAPACITY) for step in range(4 * refused_s)]
    records = [*make_kept_film(), *refusals, *make_transcodes("abc"), *records]
    for stream in range(stream_count):
        for time in range(98, 110, 2):
            fields = {"viewer": f"greedy-{stream}", "purpose": "greedy", "index": 1000 * stream + time}
            records.append(make_record("segment_saved", time + 1.8, host="b", index=fields["index"]))
            records.append(make_request(time, 1.9, **fields, **(OVER_CAPACITY if stream < throttled_count else {})))
    return records


def make_file_link(size_bytes):
    reply = OPEN_REPLY | {"viewer_key": "link", "size_bytes": size_bytes}
    return [make_request(6, kind="open_link", body={"original": True}, reply=reply)]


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
        ("change_without_cause", [make_change(130), make_fault(124)]),
        ("change_without_cause", [make_change(130), make_fault(124, host="b")]),
        ("change_without_cause", [make_change(100), make_fault(99, kind="kill_workers")]),
        ("change_without_cause", [make_change(100), make_fault(99, kind="damage_files", host="b")]),
        ("change_without_cause", [make_change(100), make_record("ownership_started", 99, host="d")]),
        ("change_without_cause", [make_change(130), make_record("ownership_started", 126, host="d"), make_fault(120)]),
        ("change_without_cause", [make_change(100, cause="operator"), make_record("film_moved", 96)]),
        ("change_without_cause", make_link_expiry(175)),
        ("change_without_cause", make_link_expiry(181, is_revoked=True)),
        ("work_discarded", make_discard_at_expiry()),
        ("change_without_cause", make_move_after_drain("e")),
        ("change_without_cause", make_move_after_drain("d", fault_kind="pause")),
        ("change_without_cause", make_move_after_drain("d", action="cancelled")),
        ("run_repositioned", [make_begin(100, index=4), make_fault(99, host="b")]),
        ("wrong_bytes_on_link", [make_request(6, kind="link_media", span=INTERVAL_SPAN, digest="other")]),
        ("wrong_bytes_on_link", [make_request(6, **FILE_REPLY, headers=FILE_HEADERS, digest="other")]),
        ("wrong_bytes_on_link", [make_request(6, **FILE_REPLY, headers={"Content-Range": "bytes 10-19/199"})]),
        ("wrong_bytes_on_link", make_file_link(size_bytes=199)),
        ("wrong_seek_point", make_seek_point(1, 3, 4, 2)),
        ("wrong_seek_point", make_seek_point(1, 5, 2, 1)),
        ("wrong_seek_point", make_seek_point(1, 5, 3, 1)),
        ("wrong_seek_point", make_seek_point(1, 5, 4.5, 2)),
        ("revoked_access_served", make_link_use(115.1)),
        ("revoked_access_served", make_link_use(109, 6.1)),
        ("revoked_access_served", make_link_use(115.1, revocation={"revoked_viewer": "link"})),
        ("revoked_access_served", [*make_link_use(130), make_fault(129.9, kind="old_disk", start=109)]),
        ("revoked_access_served", [*make_link_use(130), make_fault(140, kind="partition", start=120)]),
        ("revoked_access_served", make_link_use(120, revocation=UNCONFIRMED_REVOCATION)),
        (
            "revoked_access_served",
            [*make_link_use(120, revocation=UNCONFIRMED_REVOCATION), make_fault(112, kind="kill", host="b")],
        ),
        ("fair_share_denied", make_refusal_beside_streams(5, 3)),
        ("track_starved", make_track_timeout()),
        ("change_without_cause", make_close_after_failed_open("other")),
        ("change_without_cause", make_close_after_failed_open(time=250)),
        ("starved", make_slow_wait()),
        ("starved", make_slow_wait(*make_job(100, 120, 1.4, last_read_time=104))),
        ("starved", make_refusals(*make_transcodes("ab"))),
        ("run_dispatched_repeatedly", [*make_repetitions("run_dispatched", 14, 1), make_fault(105, kind="partition")]),
        ("job_cancelled_repeatedly", make_repetitions("segment_abandoned", 14, 0.1)),
        ("change_without_cause", make_change_in_long_fault(160)),
        ("change_without_cause", make_close_after_failed_open()),
        ("change_without_cause", make_expiry_after_failed_close()),
        ("change_without_cause", make_move_of_throttled_run()),
        (
            "refusal_not_retryable",
            [*make_close_by_minority(make_fault(49, kind="partition")), make_request(45, 5.5, status=410)],
        ),
        ("refusal_not_retryable", make_close_by_minority(make_fault(49, kind="partition", hosts=["a", "b"]))),
        ("starved", make_slow_wait(*make_job(100, 120, 1, last_read_time=104))),
        ("change_without_cause", make_change_after_loss(130, 130.1, {"kind": "link_media", "span": INTERVAL_SPAN})),
        ("starved", make_slow_wait(*make_busy_slots([9, 9, 9]))),
        ("starved", make_slow_wait(make_fault(101, host="d"))),
        ("starved", make_slow_wait(*make_busy_slots([9, 9, 9, 0.1]))),
        ("starved", make_slow_wait(*make_busy_slots([9, 9, 9]), rendition="360p")),
        ("unstated_rendition_encoded", [make_begin(6, rendition="720p")]),
        ("run_not_logged", [make_begin(6, run_id="other")]),
        ("run_repositioned", [make_begin(6, index=4)]),
        ("run_repositioned", [make_part(3, "created", stripes=[[4, 5]]), make_begin(6, index=4)]),
        ("change_without_cause", [make_change(100, cause="idle", action="cancelled")]),
        ("change_without_cause", [make_part(100, "created", stripes=[[4, 5]])]),
        ("run_repositioned", make_second_dispatch()),
        ("run_repositioned", make_second_dispatch(8)),
        ("run_repositioned", [*make_second_dispatch(90), make_unthrottling(97)]),
        ("run_repositioned", [*make_second_dispatch(90, 97), make_begin(95)]),
        ("run_repositioned", [*make_second_dispatch(90, 100), make_unthrottling(91), make_begin(95)]),
        ("run_repositioned", [*make_second_dispatch(100), make_begin(103, index=4, host="b")]),
        ("run_repositioned", [make_begin(6, index=6, host="b")]),
        ("work_discarded", [make_record("segment_abandoned", 30.1, cpu_s=1)]),
        ("alternation_too_frequent", make_alternation(interval_s=4)),
        ("over_budget", [make_record("sample", 6, workers=[1, 2, 3, 4], remux_workers=[])]),
        ("over_budget", [make_record("sample", 6, workers=[], remux_workers=[1, 2, 3, 4, 5])]),
        ("hold_exceeded", [make_request(6, 15.1)]),
        ("hold_exceeded", [make_request(6, 19), make_record("fault", 10, kind="pause", start=7)]),
        ("connection_failed", [make_request(6, status=0, failure="IncompleteRead")]),
        ("refusal_not_retryable", [make_request(6, status=500)]),
        ("refusal_not_retryable", [make_request(6, generation=1, status=409)]),
        ("refusal_not_retryable", [make_request(6, **{**REFUSAL, "headers": {}})]),
        ("refusal_not_retryable", make_close_by_minority()),
        ("refusal_not_retryable", make_close_by_minority(make_fault(49, host="b"))),
        ("refusal_not_retryable", make_close_by_minority(make_fault(44, kind="partition"))),
        ("host_failed", [make_record("crash", 6)]),
        ("host_failed", [make_record("defect", 6)]),
        ("record_incomplete", [make_request(6, host="d")]),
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
        make_expiry_after_close(["a", "b"]),
        make_change_after_loss(130, 130.1),
        make_alternation(interval_s=10),
        [make_change(100), make_fault(99, host="b")],
        [make_change(100, viewer="other"), make_fault(99)],
        [make_request(6, kind="link_media", span=INTERVAL_SPAN)],
        [make_change(130), make_record("ownership_started", 128, host="d"), make_fault(120, kind="full_disk")],
        [make_change(130, cause="expiry"), make_fault(115, host="b")],
        [make_change(100, cause="operator"), make_record("film_moved", 99)],
        [make_change(100, cause="operator", detail="preparation has ended"), make_record("film_moved", 50)],
        make_link_expiry(181),
        make_change_after_loss(130, 130.1, {"kind": "link_media", "span": SpanKey("film", "360p", 5, 6)}),
        make_refusals(*make_transcodes("abc")),
        make_refusals(make_source_report(7, "fetching")),
        make_repetitions("run_dispatched", 13, 1),
        make_repetitions("run_dispatched", 30, 5),
        make_second_dispatch(100),
        [*make_second_dispatch(90), make_unthrottling(99)],
        [*make_second_dispatch(80, 100), make_unthrottling(81)],
        make_change_in_long_fault(120),
        make_change_in_long_fault(192),
        make_move_of_throttled_run(make_request(100, 5, is_awaited=True, **REFUSAL)),
        make_expiry_after_failed_close(make_fault(40, kind="kill")),
        make_track_timeout(make_fault(95, host="b")),
        make_track_timeout(make_source_report(7, "fetching")),
        make_close_by_minority(make_fault(49, kind="partition")),
        make_close_by_minority(make_fault(49, host="b"), make_fault(49, host="c")),
        [*make_discard_at_expiry(), make_change(31, cause="expiry", viewer="other")],
        make_link_use(120, status=307),
        make_move_after_drain("d"),
        make_seek_point(1, 5, 4, 2),
        make_seek_point(1, 3, 2, 1),
        make_link_use(114.9),
        make_link_use(120, **REVOKED_REPLY),
        make_link_use(120, issued_at=111),
        [*make_link_use(130), make_fault(126, kind="partition", start=109)],
        make_slow_wait(state="fetching"),
        make_slow_wait(make_fault(101, host="b")),
        make_slow_wait(*make_busy_slots([9, 9, 9, 9])),
        make_refusal_beside_streams(3, 3),
        make_refusal_beside_streams(5, 2),
        make_refusal_beside_streams(5, 4, throttled_count=2),
        make_refusal_beside_streams(5, 3, make_fault(99, host="b")),
        make_refusal_beside_streams(5, 3, make_source_report(7, "fetching")),
        [make_request(6, **FILE_REPLY, headers=FILE_HEADERS), *make_file_link(size_bytes=200)],
        make_slow_wait(*make_job(101.5, 105, 1)),
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []


@pytest.mark.parametrize(
    "fields",
    [
        {"issued_at": 111},
        {"revocation": {"revoked_member": "other"}},
        {"issued_at": 111, "revocation": {"revoked_member": "m", "status": 0, "failure": "ConnectionRefusedError"}},
    ],
)
def test_refusal_of_access_that_was_not_revoked_is_found(fields):
    assert "unrevoked_access_refused" in list_failed_checks(make_link_use(120, **fields, **REVOKED_REPLY))


@pytest.mark.parametrize("drained_host, has_cause", [("d", True), ("e", False)])
def test_former_host_of_a_run_neither_hides_nor_supplies_the_cause_of_a_move(drained_host, has_cause):
    """Host e resumes from a pause, and encodes until it learns that the run has left it."""
    stale_begins = [make_begin(97 + step, host="e", index=6 + step) for step in range(2)]
    failed_checks = list_failed_checks([*make_move_after_drain(drained_host), *stale_begins])
    assert ("change_without_cause" not in failed_checks) == has_cause


def test_log_times_are_corrected_for_a_clock_jump(tmp_path):
    log_path = tmp_path / "host.log"
    log_path.write_text('{"event": "before", "time": 10.25}\n{"event": "after", "time": 3610.5}\n')
    samples = [{"time": 10, "log_size": 0, "clock_error_s": 0}, {"time": 11, "log_size": 99, "clock_error_s": 3600}]
    assert [event["time"] for event in read_log_events(log_path, samples)] == [10.25, 10.5]


def test_segment_indexes_follow_the_media_playlist():
    description = {
        "film_id": "film",
        "profile": "current",
        "duration_s": 7,
        "renditions": [{"id": "360p"}],
        "tracks": [],
    }
    playlist = "#EXTM3U\n#EXTINF:1.500000,\n0.m4s\n#EXTINF:3.000000,\n1.m4s\n#EXTINF:2.500000,\n2.m4s\n#EXT-X-ENDLIST\n"
    film = Film(description, playlist, popularity_rank=0)
    assert [film.find_segment_index(position_s) for position_s in (0, 1.4, 1.5, 4.4, 4.5, 9)] == [0, 0, 1, 1, 2, 2]
