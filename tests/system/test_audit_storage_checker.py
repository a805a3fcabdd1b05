"""The audit's checks of stored segments, the library and upgrades find planted violations."""

import pytest

from audit.checker.history import History
from audit.checker.trash import check_trashed_films, split_trashed_films
from audit.records import compute_digest
from audit_histories import (
    CHUNK,
    CHUNK_FILE,
    EARLIER_CONTENT,
    KEY,
    SEGMENT_FILE,
    list_failed_checks,
    make_clean_records,
    make_fault,
    make_inventory,
    make_kept_film,
    make_record,
    make_request,
    make_source_report,
)

EARLIER_DIGEST = compute_digest(EARLIER_CONTENT)
EARLIER_FILE = SEGMENT_FILE._replace(profile="earlier", digest=EARLIER_DIGEST)
MOVED_REPLY = {"status": 410, "reply": {"error": "viewing_closed", "reason": "profile_changed"}}


def make_damage(time, file=SEGMENT_FILE, **fields):
    return make_record("damage", time, file=file._replace(digest="damaged"), **fields)


def make_refetch(time, fault="fleet_restart", **fields):
    return make_record("refetch", time, fault=fault, unserved=[KEY], **fields)


def make_chunk_removal(reason, hosts="bc", time=100):
    return [*make_kept_film(hosts), make_record("source_chunk_removed", time, host="b", reason=reason, **CHUNK)]


def make_disk_replacement(time, host):
    return [make_record("fault_start", time - 1, kind="empty_disk", host=host), make_inventory(time, host=host)]


def make_final_library(hosts, *last_report, is_complete=True):
    """Hosts b and c have kept the film. Those that are not in hosts lose their disks, and the film is read at 210 s."""
    records = [*make_kept_film(), make_record("file_read", 210, is_complete=is_complete)]
    for host in "bc":
        records += [make_inventory(299, CHUNK_FILE, host=host)] if host in hosts else make_disk_replacement(205, host)
    return [*records, make_source_report(220, *last_report)]


def make_upgrade(*records, new_segment_time=110):
    """Host b, which has a segment of the earlier profile, is upgraded at 100 s. A new segment is then served."""
    return [
        make_inventory(99.5, EARLIER_FILE, host="b"),
        make_fault(100, kind="upgrade", host="b"),
        make_record("segment_saved", new_segment_time, host="c", index=6),
        make_request(new_segment_time + 1, index=6),
        *records,
    ]


def make_film_move(film="film"):
    return make_record("film_moved", 105, film=film, previous_profile="earlier")


def make_activity_query(time):
    """The film is indexed again from 105 s to 107 s."""
    return [make_film_move(), make_record("film_indexed", 107), make_request(time, kind="film_activity", status=404)]


def make_listing(command, time, status, *records):
    """The command is confirmed at 100 s."""
    return [make_request(100, kind=command), make_request(time, kind="listing_probe", status=status), *records]


def make_stored_source(state):
    return [make_record("source_chunk_saved", 5, host="c", **CHUNK), make_source_report(120, state, 1)]


@pytest.mark.parametrize(
    "check, planted_records",
    [
        ("wrong_bytes_stored", [make_inventory(100, SEGMENT_FILE._replace(digest="other"))]),
        ("saved_segment_lost", [make_inventory(100)]),
        ("saved_segment_lost", [make_inventory(100, EARLIER_FILE)]),
        ("saved_segment_lost", [make_damage(10), make_record("segment_saved", 20), make_inventory(100)]),
        ("last_copy_dropped", [make_record("segment_removed", 100, reason="moved")]),
        (
            "last_copy_dropped",
            [make_inventory(50, EARLIER_FILE, host="b"), make_record("segment_removed", 100, reason="moved")],
        ),
        ("intact_segment_removed", [make_record("segment_removed", 100, reason="checksum")]),
        ("served_before_saved", [make_request(2.5)]),
        ("served_before_saved", [make_record("segment_remuxed", 1), make_request(2.5)]),
        ("not_served_after_restart", [make_refetch(250)]),
        ("wrong_source_stored", [make_inventory(100, CHUNK_FILE._replace(digest="other"), host="b")]),
        ("kept_film_lost", [*make_kept_film(), make_inventory(100, host="b")]),
        ("kept_film_lost", [*make_kept_film(), *make_disk_replacement(90, "c"), make_inventory(100, host="b")]),
        ("kept_film_evicted", make_chunk_removal("evicted", hosts="bcd")),
        ("kept_copy_dropped", make_chunk_removal("moved")),
        ("intact_segment_removed", make_chunk_removal("checksum")),
        ("source_state_wrong", make_kept_film(hosts="b")),
        ("source_state_wrong", [*make_kept_film(), make_source_report(7, copy_count=3)]),
        ("source_state_wrong", [make_source_report(7, "degraded", 0)]),
        ("source_state_wrong", [*make_kept_film(), *make_disk_replacement(20, "b"), make_source_report(146)]),
        ("source_state_wrong", make_final_library("b")),
        ("kept_film_not_repaired", make_final_library("b", "degraded", 1)),
        ("kept_film_unreadable", make_final_library("bc", is_complete=False)),
        ("wrong_bytes_served", [make_request(6, digest=EARLIER_DIGEST)]),
        (
            "wrong_bytes_served",
            [make_record("segment_saved", 3, profile=None, host="b"), make_request(6, profile="earlier")],
        ),
        ("film_unplayable_after_upgrade", make_upgrade(new_segment_time=130)),
        ("film_unplayable_after_upgrade", make_upgrade(make_record("segment_saved", 50, host="c", index=6))),
        ("not_served_after_upgrade", make_upgrade(make_refetch(120, "upgrade", profile="earlier"))),
        ("film_moved_needlessly", make_upgrade(make_film_move("archived"))),
        ("stored_film_not_kept", make_upgrade(*make_stored_source("fetching"))),
        ("refusal_not_retryable", make_upgrade(make_request(106, profile="earlier", **MOVED_REPLY))),
        ("refusal_not_retryable", make_upgrade(make_film_move(), make_request(106, **MOVED_REPLY))),
        ("refusal_not_retryable", make_activity_query(110)),
    ],
)
def test_planted_violation_is_found(check, planted_records):
    assert list_failed_checks(planted_records) == [check]


@pytest.mark.parametrize(
    "planted_records",
    [
        make_disk_replacement(100, "a"),
        [make_damage(10), make_record("segment_removed", 100, reason="checksum")],
        [make_record("segment_removed", 210, reason="evicted"), make_refetch(250)],
        make_chunk_removal("moved", hosts="bcd"),
        [*make_chunk_removal("moved", hosts="bcd"), *make_disk_replacement(90, "d")],
        [*make_chunk_removal("checksum"), make_damage(10, CHUNK_FILE, host="b")],
        [*make_kept_film(), *make_disk_replacement(20, "b"), make_source_report(140)],
        make_final_library("bc"),
        make_activity_query(106),
        make_final_library("", "incomplete", 0, is_complete=False),
        make_upgrade(*make_stored_source("degraded")),
        make_upgrade(*make_chunk_removal("evicted", time=50), make_source_report(120, "degraded", 1)),
        make_upgrade(make_film_move(), make_refetch(120, "upgrade", profile="earlier")),
        make_upgrade(make_film_move(), make_request(106, profile="earlier", **MOVED_REPLY)),
        make_upgrade(
            make_film_move("archived"), make_record("segment_removed", 102, film="archived", reason="evicted")
        ),
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []


@pytest.mark.parametrize(
    "inventory, is_saved",
    [
        (make_inventory(2, SEGMENT_FILE), True),
        (make_inventory(2, EARLIER_FILE), False),
        (make_inventory(2), False),
        (make_inventory(100, SEGMENT_FILE), False),
    ],
)
def test_file_of_a_host_that_died_before_its_log_line_counts_as_saved(inventory, is_saved):
    assert ("served_before_saved" not in list_failed_checks([inventory, make_request(2.5)])) == is_saved


@pytest.mark.parametrize(
    "checks, planted_records",
    [
        ([], [make_inventory(299, CHUNK_FILE, host="b"), make_record("trashed_film_read", 210, is_complete=True)]),
        (["intact_segment_removed"], [make_record("source_purged", 100, host="b", reason="expired")]),
        (["kept_copy_dropped"], [make_record("source_purged", 100, host="b", reason="moved")]),
        (["kept_film_lost"], [make_inventory(100, host="b")]),
        (["removed_film_listed"], make_listing("remove", 106, 200)),
        (["removed_film_listed"], make_listing("remove", 106, 200, make_fault(105, kind="old_disk"))),
        (["undeleted_film_missing"], make_listing("undelete", 106, 404, make_fault(105, host="b"))),
        ([], make_listing("remove", 106, 404)),
        ([], make_listing("remove", 104, 200)),
        ([], make_listing("remove", 106, 200, make_request(100.5, kind="undelete", status=0))),
        ([], make_listing("remove", 106, 200, make_fault(105, kind="partition", hosts=["a"]))),
        (["wrong_source_stored"], [make_inventory(100, CHUNK_FILE._replace(digest="other"), host="b")]),
        (["wrong_bytes_on_link"], [make_request(100, kind="file", digest="other")]),
        (
            ["undeleted_film_unreadable"],
            [make_inventory(299, CHUNK_FILE, host="b"), make_record("trashed_film_read", 210, is_complete=False)],
        ),
    ],
)
def test_violations_of_the_trash_are_found(checks, planted_records):
    film = make_record("trashed_film", 1, file_digest="file", chunk_digests=[CHUNK_FILE.digest])
    history = History()
    for record in [*make_clean_records(), film, *make_kept_film(), *planted_records]:
        history.add_record(record)

    assert [violation.check for violation in check_trashed_films(split_trashed_films(history)[1])] == checks


@pytest.mark.parametrize("remux_host, is_allowed", [("b", True), ("a", False)])
def test_only_a_holder_may_make_source_without_saving_it(remux_host, is_allowed):
    records = [
        make_inventory(1, CHUNK_FILE, host="b"),
        make_record("segment_remuxed", 2, host=remux_host, rendition="source"),
        make_request(2.5, rendition="source"),
    ]
    assert ("served_before_saved" not in list_failed_checks(records)) == is_allowed
