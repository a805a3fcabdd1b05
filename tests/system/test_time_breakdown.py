"""bench/time_breakdown.py divides a wait among the viewer's requests."""

from time_breakdown import split_wait

WAIT = {"start_time": 10, "end_time": 20, "index": 7}


def make_request(sent_time, reply_time, kind="segment", status=200, **fields):
    return {"sent_time": sent_time, "time": reply_time, "kind": kind, "status": status, "index": 7} | fields


def test_each_moment_of_a_wait_has_one_part():
    requests = [
        make_request(9, 19, index=2),
        make_request(10, 11, "seek_point"),
        make_request(11, 30, status=0, error="timeout"),
        make_request(13, 14, status=503, error="over_capacity"),
        make_request(14, 16, index=6),
        make_request(16, 22),
    ]
    assert split_wait(WAIT, requests) == {
        "seek_point": 1,
        "unanswered": 2,
        "refused": 1,
        "earlier_segment": 2,
        "segment": 4,
    }


def test_delay_between_requests_is_a_part():
    requests = [make_request(10, 12, status=0, error="cancelled"), make_request(15, 20)]
    assert split_wait(WAIT, requests) == {"abandoned": 2, "no_request": 3, "segment": 5}
