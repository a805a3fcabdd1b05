"""The audit's checks of positions, devices, pairing, stream limits and backups reject planted violations."""

import pytest

from audit.checker.backup import check_backups, check_uploads
from audit_histories import (
    CHUNK,
    CHUNK_FILE,
    DIGEST,
    OPEN_REPLY,
    REFUSAL,
    list_failed_checks,
    make_fault,
    make_history,
    make_kept_film,
    make_record,
    make_request,
)

TOKEN = {"member": "m", "issue_start": 90, "issue_end": 90, "viewer": None}
DEVICE = TOKEN | {"device": "tv", "device_start": 91, "kind": "device_probe"}
REMOVAL = make_request(100, kind="revoke", revoked_device="tv")
SITES = [make_record("host", 1, host=host, encoder_budget=3, site=site) for site, host in enumerate("abc")]
ABSENCE = make_fault(190.5, host="c")
STREAM_LIMIT = {"status": 410, "reply": {"reason": "stream_limit"}}


def make_write(time, position_s, **fields):
    return make_request(time, kind="write_position", body={"position_s": position_s}, **TOKEN, **fields)


def make_read(time, position_s):
    reply = {"position_s": position_s, "is_progress_known": True}
    return make_request(time, kind="read_position", reply=reply, **TOKEN)


def make_stale_read(*records, **first_write):
    return [make_write(100, 1, **first_write), make_write(101, 2), make_read(190, 1), *records]


def make_disk_losses(*times):
    return [make_fault(time, kind="empty_disk", host=host) for time, host in zip(times, "bc")]


def make_stops(hosts):
    """These hosts are stopped during the write of make_stale_read()."""
    return [make_fault(105, start=95, kind="terminate", host=host) for host in hosts]


def make_removal_in_minority(status, hosts="b"):
    partition = make_fault(110, start=99, kind="partition", hosts=list(hosts))
    return [REMOVAL | {"host": "b", "status": status}, partition, make_request(106, **DEVICE)]


def make_removal_before_outages(*kinds, status=202, probe_time=120):
    """The hosts a, b and c get these faults while etcd is down."""
    outages = [make_fault(105, kind=kind, host=host) for kind, host in zip(kinds, "abc")]
    etcd_outage = make_fault(110, start=99, kind="etcd", host=None)
    return [REMOVAL | {"status": status}, etcd_outage, *outages, make_request(probe_time, **DEVICE)]


def make_pairing_step(time, kind="approve_code", **fields):
    return make_request(time, kind=kind, code="BDWP-HQPK", code_start=99, **fields)


def make_streams(*starts, end=130, refused_index=None):
    """The limit is two streams. Each plays from its start until end."""
    records = []
    for index, start in enumerate(starts):
        viewer, body = f"stream-{index}", {"generation": 1, "state": "playing", "rendition": "source"}
        reply = OPEN_REPLY | {"viewer_key": viewer}
        records.append(make_request(start, kind="open", body={"rendition": "source"}, reply=reply, **TOKEN))
        records.append(make_request(start, kind="statement", body=body, viewer=viewer))
        outcome = STREAM_LIMIT if index == refused_index else {}
        records.append(make_request(end, kind="statement", body=body, viewer=viewer, **outcome))
    return records


def make_backup(time=220, films=None, exit_code=0, errors=""):
    films = {"film": [DIGEST]} if films is None else films
    return make_record("backup", time, start=time - 1, end=time, films=films, exit_code=exit_code, errors=errors)


def make_restore(*requests, exit_code=0, digest=DIGEST, failed_count=0, errors=""):
    requests = [make_request(230, kind="file", digest=digest), *requests]
    restore = make_record(
        "restore",
        240,
        backup=make_backup(),
        exit_code=exit_code,
        errors=errors,
        output=f"0 MB sent, {failed_count} failed\n",
    )
    return [make_backup(), restore, *(request | {"type": "restored_request"} for request in requests)]


def make_failed_restore(film, failed_count=1, damaged_film=None):
    damage = make_record("damage", 50, file=CHUNK_FILE._replace(film=damaged_film or film, digest="damaged"))
    return [damage, *make_restore(exit_code=1, failed_count=failed_count, errors=f"{film} is not restored")]


def make_upload(hosts="ab", second_output="film", failure=None):
    command = {"start": 100, "end": 110, "output": "film", "failures": [failure] if failure else []}
    saves = [make_record("source_chunk_saved", 105, host=host, **CHUNK) for host in hosts]
    return [*saves, make_record("uploaded_film", 111, commands=[command, command | {"output": second_output}])]


@pytest.mark.parametrize(
    "check, planted_records",
    [
        ("confirmed_position_lost", make_stale_read()),
        ("confirmed_position_lost", make_stale_read(**REFUSAL)),
        ("confirmed_position_lost", [make_write(100, 1), make_read(101, 0)]),
        ("confirmed_position_lost", make_stale_read(*make_disk_losses(110))),
        ("confirmed_position_lost", make_stale_read(*make_disk_losses(110, 140))),
        (
            "confirmed_position_lost",
            make_stale_read(*make_disk_losses(110, 112), make_record("retired", 109, host="b")),
        ),
        ("confirmed_position_lost", make_stale_read(make_fault(190.5, host="b"), make_fault(150, host="c"))),
        ("confirmed_position_lost", [make_write(100, 1), *make_restore(make_read(230, 0))]),
        ("confirmed_position_lost", make_stale_read(make_fault(190.5, kind="partition", hosts=["b"]))),
        ("confirmed_position_lost", make_stale_read(*SITES, make_fault(190.5, kind="partition", hosts=["a"]))),
        ("revoked_access_served", make_removal_in_minority(202, hosts="ab")),
        ("confirmed_position_lost", make_stale_read(*make_stops("ac"))),
        ("confirmed_position_lost", make_stale_read(*make_stops("a"), *make_disk_losses(110))),
        ("confirmed_position_lost", make_stale_read(*make_stops("ac"), *make_disk_losses(130))),
        ("confirmed_position_lost", make_stale_read(make_fault(190.5, kind="partition", hosts=["a"]))),
        ("confirmed_position_lost", make_stale_read(make_fault(190.5, host="b"), make_fault(190.5, host="c"))),
        ("confirmed_position_lost", make_stale_read(*make_stops("ac"), *make_disk_losses(110))),
        ("confirmed_position_lost", make_stale_read(*make_stops("ac"), make_fault(190.5, host="b"))),
        ("confirmed_position_lost", make_stale_read(make_fault(185, kind="empty_disk", host="b"), ABSENCE)),
        ("confirmed_position_lost", make_stale_read(make_fault(120, kind="old_disk", host="b"), ABSENCE)),
        ("refusal_not_retryable", [make_request(190, status=404, **DEVICE), make_fault(190.5, host="b"), ABSENCE]),
        ("revoked_access_served", make_removal_before_outages("old_disk", "old_disk", probe_time=106)),
        ("revoked_access_served", make_removal_before_outages("old_disk", "old_disk", "kill")),
        ("revoked_access_served", make_removal_before_outages("old_disk", "old_disk", "empty_disk", status=200)),
        ("position_never_written", [make_read(99, 1), make_write(100, 1)]),
        ("revoked_access_served", [REMOVAL, make_request(106, **DEVICE)]),
        ("revoked_access_served", [REMOVAL, make_request(106, status=302, **DEVICE)]),
        ("revoked_access_served", [make_request(100, kind="revoke", revoked_member="m"), make_request(106, **DEVICE)]),
        ("revoked_access_served", make_removal_in_minority(200)),
        ("refusal_not_retryable", [make_request(106, status=401, **DEVICE)]),
        ("code_used_twice", [make_pairing_step(100), make_pairing_step(101)]),
        ("pairing_failed", [make_pairing_step(100, status=404)]),
        (
            "pairing_failed",
            [make_pairing_step(100), make_pairing_step(101, "poll_pairing", reply={"state": "pending"})],
        ),
        ("stream_limit_exceeded", make_streams(100, 105, 105)),
        ("stream_ended_within_limit", make_streams(100, 105, refused_index=0)),
        ("stream_ended_within_limit", make_streams(100, 105, 105, end=115, refused_index=2)),
    ],
)
def test_planted_violation_is_found(check, planted_records):
    assert list_failed_checks(planted_records) == [check]


def test_removal_of_a_device_must_not_end_another():
    refusal = make_request(106, status=401, reply={"reason": "device_removed"}, **DEVICE | {"device": "other"})
    assert "unrevoked_access_refused" in list_failed_checks([REMOVAL, refusal])


@pytest.mark.parametrize(
    "planted_records",
    [
        make_stale_read(status=0, failure="TimeoutError"),
        make_stale_read(*make_disk_losses(110, 112)),
        make_stale_read(make_fault(185, kind="old_disk", host="b"), ABSENCE),
        [make_write(100, 1, **REFUSAL), make_read(101, 0), make_read(102, 1)],
        [REMOVAL, make_request(104, **DEVICE), make_request(106, status=401, **DEVICE)],
        make_removal_in_minority(202),
        make_removal_before_outages("old_disk", "old_disk", "kill", probe_time=109),
        make_removal_before_outages("old_disk", "old_disk", "empty_disk"),
        [make_pairing_step(100), make_pairing_step(101, status=404)],
        [make_pairing_step(100, status=404), make_fault(99.5)],
        make_streams(100, 105, 105, refused_index=0),
        make_streams(100, 105, 105, end=120),
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []


@pytest.mark.parametrize(
    "checks, planted_records",
    [
        ([], make_restore(make_request(230, **DEVICE))),
        ([], [make_backup(150, {}, exit_code=1), make_fault(140)]),
        (["wrong_bytes_in_backup"], [make_backup(films={"film": ["other"]})]),
        (["film_missing_in_backup"], [make_backup(films={})]),
        (["film_missing_in_backup"], [make_backup(100), make_backup(150, {}, exit_code=1), make_fault(140)]),
        (["command_failed"], [make_backup(exit_code=1, errors="film")]),
        (["command_failed"], make_restore(exit_code=1)),
        ([], make_failed_restore("lost")),
        (["command_failed"], make_failed_restore("lost", failed_count=2)),
        (["command_failed"], make_failed_restore("intact", damaged_film="lost")),
        (["command_failed"], make_failed_restore("film")),
        (["film_not_restored"], make_restore(digest="other")),
        (["revoked_access_served"], [REMOVAL, *make_restore(make_request(230, **DEVICE))]),
        (["device_not_restored"], make_restore(make_request(230, status=401, **DEVICE))),
    ],
)
def test_backups_and_restores_are_judged(checks, planted_records):
    violations = check_backups(make_history([*make_kept_film(), *planted_records]))
    assert [violation.check for violation in violations] == checks


@pytest.mark.parametrize(
    "checks, planted_records",
    [
        (set(), make_upload()),
        (set(), [*make_upload(failure={"start": 90, "end": 91, "exit_code": 3}), make_fault(90)]),
        ({"upload_not_kept"}, make_upload(hosts="a")),
        ({"upload_not_kept"}, [*make_upload(hosts="a"), *make_stops("b")]),
        ({"upload_not_kept"}, [*make_upload(hosts=""), *make_stops("bc")]),
        ({"upload_not_kept"}, [*make_upload(hosts="a"), *make_stops("bc")]),
        ({"upload_duplicated"}, make_upload(second_output="other")),
        ({"command_failed"}, make_upload(failure={"start": 90, "end": 91, "exit_code": 3})),
        ({"command_failed"}, [*make_upload(failure={"start": 90, "end": 91, "exit_code": 2}), make_fault(90)]),
    ],
)
def test_uploads_are_judged(checks, planted_records):
    assert {violation.check for violation in check_uploads(make_history(planted_records))} == checks
