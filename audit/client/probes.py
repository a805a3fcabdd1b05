"""Requests that must neither steer an encoder nor get bytes for an old generation."""

import random

from audit.client.viewing import Viewing
from audit.records import Json

RANGE_SLICES = {"bytes=0-99": slice(100), "bytes=100-": slice(100, None), "bytes=-64": slice(-64, None)}
REQUEST_VARIANTS: list[Json] = [
    {},
    {},
    {"accepts_stream": True},
    {"method": "HEAD"},
    {"headers": {"If-None-Match": "*"}},
    {"headers": {"If-Modified-Since": "Fri, 01 Jan 2100 00:00:00 GMT"}},
    *({"headers": {"Range": header}, "range": header} for header in RANGE_SLICES),
]
PROBE_WEIGHTS = {"stale": 8, "current": 5, "stray": 2, "rendition": 1, "old_statement": 2, "next_generation": 0.1}


def send_probe(viewing: Viewing, generator: random.Random) -> None:
    """Send one random probe to any of the viewing's hosts."""
    film, base_url = viewing.film, generator.choice(viewing.base_urls)
    rendition, generation = viewing.playhead["rendition"], viewing.playhead["generation"]
    index = film.find_segment_index(viewing.get_position_s())
    old_statement = generator.choice(viewing.sent_statements[-8:] or [viewing.playhead | {"sequence": 0}])
    match generator.choices(list(PROBE_WEIGHTS), list(PROBE_WEIGHTS.values()))[0]:
        case "rendition":
            viewing.probe_rendition(base_url, generator.choice(film.video_renditions))
            return
        case "old_statement":
            viewing.send_request("PUT", f"{base_url}/playhead", body=old_statement, kind="old_statement")
            rendition, generation = old_statement["rendition"], old_statement["generation"]
            index = film.find_segment_index(old_statement["position_s"])
        case "stale":
            generation = min(generation - 1, old_statement["generation"])
        case "stray":
            rendition = generator.choice(film.video_renditions)
            index = generator.choice([index, generator.randrange(film.segment_count)])
        case "next_generation":
            generation += 1
    viewing.request_segment(base_url, rendition, index, generation, **generator.choice(REQUEST_VARIANTS))
