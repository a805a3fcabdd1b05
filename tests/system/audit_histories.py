"""A clean history of the independent audit, in which the tests of its checker plant violations."""

from collections import defaultdict

from audit.checker.causes import Causes
from audit.checker.history import History
from audit.checker.references import Expectations, describe_content
from audit.checker.report import find_violations
from audit.records import SegmentKey, StoredFile, compute_digest

CONTENT = bytes(range(200))
DIGEST = compute_digest(CONTENT)
EARLIER_CONTENT = CONTENT[::-1]
KEY = SegmentKey("film", "360p", 5)
SEGMENT = {"host": "a", "film": "film", "profile": "current", "rendition": "360p", "index": 5}
SEGMENT_FILE = StoredFile(*KEY, "current", DIGEST)
CHUNK = {"rendition": "file-default-200", "index": 0, "profile": "source"}
CHUNK_FILE = StoredFile("film", "file-default-200", 0, "source", DIGEST)
REFUSAL = {
    "status": 503,
    "headers": {"Retry-After": "1", "Cache-Control": "no-store"},
    "reply": {"error": "stale_generation", "retryable": True, "message": ""},
}
OPEN_REPLY = {"viewer_key": "v", "generation": 1, "base_urls": [f"http://{host}/v" for host in "abc"]}
PARTIAL_REPLY = {"status": 206, "range": "bytes=0-99", "headers": {"Content-Range": "bytes 0-99/200"}}


class ReferencesByProfile(dict):
    def __missing__(self, key):
        return describe_content(CONTENT if key[0] == "current" else EARLIER_CONTENT)


class PrefixDigests(dict):
    def __missing__(self, key):
        return compute_digest(CONTENT[: key.size])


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
        make_record("client", 0, phases=[["quiet", 10, 60]], max_stream_count=2),
        make_record(
            "films",
            0,
            watched=[{"film": "film", "file_digest": DIGEST}],
            archived={"film": "archived", "file_digest": DIGEST},
        ),
        *(make_record("host", 0, host=host, encoder_budget=3, idle_delay_s=10, site=None) for host in "abc"),
        make_record("sample", 1, workers=[1, 2, 3], remux_workers=[4, 5, 6, 7]),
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
        make_inventory(201, SEGMENT_FILE),
        make_record("fault", 202, kind="fleet_restart", start=200),
        *(make_record("finished", 300, host=host) for host in (*"abc", None)),
    ]


def make_history(planted_records):
    history = History()
    for record in make_clean_records() + planted_records:
        history.add_record(record)
    return history


def list_failed_checks(planted_records):
    history = make_history(planted_records)
    expectations = Expectations(
        ReferencesByProfile(), defaultdict(lambda: DIGEST), {"film": len(CONTENT)}, PrefixDigests()
    )
    violations = find_violations(history, Causes(history), expectations)
    return sorted({violation.check for violation in violations})


def make_fault(time, **fields):
    return make_record("fault", time, **{"kind": "pause", "start": time - 1, **fields})


def make_inventory(time, *files, **fields):
    return make_record("inventory", time, files=files, **fields)


def make_source_report(time, state="kept", copy_count=2):
    source = {"state": state, "size_bytes": 200, "copy_count": copy_count}
    return make_request(time, kind="film_status", reply={"source": source})


def make_kept_film(hosts="bc"):
    """Each of hosts saves the film's only chunk at 5 s, and the film is reported as kept at 6 s."""
    return [*(make_record("source_chunk_saved", 5, host=host, **CHUNK) for host in hosts), make_source_report(6)]
