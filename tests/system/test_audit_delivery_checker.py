"""The independent audit's checks of links, streamed segments, sites and retirement reject planted violations."""

import struct

import pytest

from audit.records import SpanKey, compute_digest, compute_payload_digest
from audit_histories import (
    CONTENT,
    DIGEST,
    OPEN_REPLY,
    REFUSAL,
    list_failed_checks,
    make_begin,
    make_change,
    make_fault,
    make_kept_film,
    make_record,
    make_request,
    make_statement,
)

PROFILE_CHANGED = {"status": 410, "reply": {"reason": "profile_changed"}}
SHORT_DIGEST = compute_digest(CONTENT[:50])
MOVE = make_record("film_moved", 99, previous_profile="current")


def make_cut_stream(start, duration_s=1, content=CONTENT[:50], **fields):
    cut = {"status": 200, "is_streamed": True, "size": len(content), "digest": compute_digest(content)}
    return make_request(start, duration_s, status=0, failure="ConnectionResetError", cut=cut, **fields)


def make_slow_interval(silence_s, end=3):
    span = SpanKey("film", "source", 0, end)
    return make_request(100, 20, kind="link_media", span=span, longest_silence=[101, 101 + silence_s])


def make_unmarked_hedge(state):
    """The viewer's request is held from its statement at 100 s, and does not say that it is awaited."""
    statement = make_request(100, kind="statement", body={"generation": 2, "state": state, "rendition": "360p"})
    hedge = make_change(104, action="moved", late_index=6)
    return [statement, make_request(100, 5, index=6, **REFUSAL), hedge]


def make_playlist(time, digest):
    return make_request(time, kind="link_playlist", path="/360p/index.m3u8", digest=digest)


def make_adaptive_link(*records):
    """Its player requests one entry of 480p at 101 s, and the init segment of 720p."""
    reply = OPEN_REPLY | {"viewer_key": "link"}
    return [
        make_request(100, kind="open_link", body={"rendition": "auto"}, player="scripted", reply=reply),
        make_request(101, kind="link_media", viewer="link", rendition="480p", span=SpanKey("film", "480p", 1, 2)),
        make_request(101, kind="init", viewer="link", rendition="720p", index=-1),
        *records,
    ]


def make_site_probe(start, host="a"):
    """The site of host b is silent from 100 s to 120 s."""
    probe = make_request(start, kind="write_position", purpose="site_probe", host=host, member="m", **REFUSAL)
    return [*make_kept_film(), make_fault(120, start=100, host="b"), probe]


def make_steering(*priority):
    reply = {"PATHWAY-PRIORITY": priority}
    probe = make_request(106, kind="steering", purpose="site_probe", pathway_hosts=["b", "a"], reply=reply)
    return [*make_site_probe(104), probe]


def make_discard_at_revocation():
    """A link to the film's own file is revoked during steady playback."""
    token = {"member": "m", "issue_start": 1, "issue_end": 1}
    opening = make_request(2, kind="open_link", body={}, reply=OPEN_REPLY | {"viewer_key": "link"}, **token)
    return [opening, make_request(40, kind="revoke", revoked_member="m"), make_record("segment_abandoned", 41, cpu_s=1)]


@pytest.mark.parametrize(
    "check, planted_records",
    [
        ("wrong_bytes_served", [make_cut_stream(100, 7.1, CONTENT[1:51])]),
        ("wrong_bytes_served", [make_request(100, digest=SHORT_DIGEST, headers={"Playhead-Streamed": "true"})]),
        ("wrong_bytes_resumed", [make_record("resumed_segment", 100, digest=SHORT_DIGEST)]),
        ("connection_failed", [make_cut_stream(100)]),
        ("stale_request_answered", [make_cut_stream(100, generation=1)]),
        ("stale_stream_continued", [make_cut_stream(100, 2.5, last_byte_time=102), make_statement(100.5, 3)]),
        (
            "wrong_bytes_on_link",
            [
                make_request(
                    100,
                    kind="link_media",
                    span=SpanKey("film", "source", 0, 2),
                    is_retimed=True,
                    payload_digest="other",
                )
            ],
        ),
        ("hold_exceeded", [make_slow_interval(15.1)]),
        ("hold_exceeded", [make_slow_interval(7, end=1)]),
        ("change_without_cause", make_unmarked_hedge("playing")),
        ("playlist_changed", [make_playlist(100, "first"), make_playlist(101, "second")]),
        ("link_stalled", [*make_kept_film(), make_record("link_wait", 116, start=100)]),
        ("player_failed", [make_record("playback", 100, has_exited=True), make_fault(99)]),
        ("refusal_not_retryable", [MOVE, make_request(100, kind="link_entry", **PROFILE_CHANGED)]),
        ("change_without_cause", make_adaptive_link(make_change(102, viewer="link", rendition="720p"))),
        ("change_without_cause", make_adaptive_link(make_change(124, viewer="link", rendition="480p"))),
        ("unstated_rendition_encoded", make_adaptive_link(make_begin(102, rendition="720p", index=6))),
        ("work_discarded", make_discard_at_revocation()),
        ("unavailable_without_site", make_site_probe(106)),
        ("steered_to_silent_host", make_steering("0", "1")),
        ("retired_too_early", [make_record("retired", 100)]),
        ("retired_too_early", [*make_kept_film(), make_record("retired", 100, host="b")]),
    ],
)
def test_planted_violation_is_found(check, planted_records):
    assert list_failed_checks(planted_records) == [check]


@pytest.mark.parametrize(
    "planted_records",
    [
        [make_cut_stream(100, 7.1)],
        [make_slow_interval(14.9)],
        make_unmarked_hedge("waiting"),
        [make_request(100, kind="resume", status=416), make_record("resumed_segment", 100, digest=DIGEST)],
        [make_cut_stream(100, last_byte_time=100.6), make_statement(100.5, 3)],
        [make_playlist(100, "first"), make_playlist(101, "first")],
        [*make_kept_film(), make_record("link_wait", 116, start=100), make_fault(105)],
        [MOVE, make_request(100, **PROFILE_CHANGED)],
        make_adaptive_link(make_change(120, viewer="link", rendition="480p")),
        make_site_probe(104),
        make_steering("1", "0"),
        make_site_probe(106, host="b"),
        [make_record("segment_saved", 99, host="b"), make_record("retired", 100)],
        [*make_kept_film("bcd"), make_record("retired", 100, host="b")],
    ],
)
def test_permitted_behaviour_is_no_violation(planted_records):
    assert list_failed_checks(planted_records) == []


def make_box(name, content):
    return struct.pack(">I", 8 + len(content)) + name + content


def test_payload_digest_covers_only_the_samples():
    # Two samples with durations and sizes, after two bytes of padding.
    run = make_box(b"trun", struct.pack(">7I", 0x301, 2, 62, 1000, 1, 1000, 2))
    fragment = make_box(b"moof", make_box(b"traf", run)) + make_box(b"mdat", b"..abc")
    assert compute_payload_digest(make_box(b"free", b"") + 2 * fragment) == compute_digest(b"abcabc")
