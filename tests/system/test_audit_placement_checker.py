"""The independent audit's checks of idle preparation and of throttled runs reject planted violations."""

import pytest

from audit_histories import (
    REFUSAL,
    list_failed_checks,
    make_begin,
    make_change,
    make_record,
    make_request,
    make_statement,
)

IDLE_RUN = {"run_id": "idle", "rendition": "720p"}


def make_idle_change(time, action="created", cause="idle"):
    return make_change(time, cause=cause, action=action, **IDLE_RUN)


def make_idle_run(time, *records, **job_fields):
    return [make_idle_change(time), make_begin(time + 0.1, **IDLE_RUN, **job_fields), *records]


def make_part_change(time, run_id="part", action="cancelled", **fields):
    return make_change(
        time, **{"run_id": run_id, "part_of": "run-1", "lost_run_id": "part", "action": action, **fields}
    )


def make_throttling(*records, run_id="part"):
    """The run is throttled from 90 s on, and a viewer waits from 100 s to 110 s."""
    wait = make_request(100, 10, is_awaited=True, **REFUSAL)
    return [make_record("run_throttled", 90, run_id=run_id), wait, *records]


def make_moves(*times, cause="statement", **fields):
    return [make_change(time, action="moved", cause=cause, **fields) for time in times]


def make_hedge(*records):
    return make_throttling(*make_moves(103, late_index=7), *records)


@pytest.mark.parametrize(
    "check, planted_records",
    [
        ("prepared_while_busy", make_idle_run(100, make_begin(92, index=6))),
        ("prepared_while_busy", make_idle_run(100, make_begin(101, index=6), make_begin(105, index=6, **IDLE_RUN))),
        ("prepared_on_other_host", make_idle_run(100, host="b")),
        ("prepared_while_watched", make_idle_run(100, *map(make_statement, (95, 99, 103)))),
        ("run_repositioned", make_idle_run(100, make_begin(101, index=4, **IDLE_RUN))),
        ("change_without_cause", make_idle_run(100, make_idle_change(101, "moved", "fault"))),
        ("work_discarded", make_idle_run(40, make_record("segment_abandoned", 41, cpu_s=1, rendition="720p"))),
        ("change_without_cause", make_throttling(make_part_change(103, cause="fault"))),
        ("change_without_cause", make_throttling(make_part_change(103, "next", "created"))),
        ("change_without_cause", make_throttling(make_part_change(103), make_part_change(107, "next", "created"))),
        ("change_without_cause", make_throttling(make_part_change(103), make_change(104, lost_run_id="part"))),
        (
            "change_without_cause",
            make_throttling(make_part_change(103), make_record("run_unthrottled", 99, run_id="part")),
        ),
        ("change_without_cause", make_throttling(*make_moves(103, cause="fault"), run_id="run-1")),
        ("change_without_cause", make_throttling(*make_moves(103, 105), run_id="run-1")),
        ("change_without_cause", make_moves(103, late_index=5)),
        ("change_without_cause", make_hedge(make_record("run_dispatched", 102.5, run_id="run-1"))),
        ("change_without_cause", make_hedge(make_record("segment_saved", 101, index=7, host="b"))),
        ("change_without_cause", make_throttling(*make_moves(103, 105, late_index=7))),
    ],
)
def test_planted_violation_is_found(check, planted_records):
    assert list_failed_checks(planted_records) == [check]


@pytest.mark.parametrize(
    "planted_records",
    [
        make_idle_run(100, make_begin(89, index=6)),
        make_idle_run(100, make_begin(101, index=6), make_begin(103, index=6, **IDLE_RUN)),
        make_idle_run(100, *map(make_statement, (98, 102))),
        make_idle_run(
            40, make_idle_change(41, "cancelled"), make_record("segment_abandoned", 41, cpu_s=1, rendition="720p")
        ),
        make_throttling(make_part_change(103), make_part_change(104, "next", "created")),
        make_throttling(*make_moves(103, 105), make_record("run_throttled", 104, run_id="run-1"), run_id="run-1"),
        make_hedge(make_record("run_dispatched", 102, run_id="run-1"), *make_moves(105, late_index=8)),
        make_hedge(make_record("segment_saved", 102.5, index=7, host="b")),
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []
