# Links across a profile move

## Problem

A stock player loads its playlists once. When an upgrade moved its film to a new encoder profile, its next unsaved segment got 410
and the film ended. A paused link ended in the same way when the scan changed the timeline. If the timeline stayed, the
corrected segments were served under the old URLs, so one URL could have two contents.

## Options

| Option | Verdict |
|---|---|
| Do not move a film while a link plays | After the last restart no host can encode the old profile |
| Encode the old timeline with the new encoder | A second plan and a second encoder for each film, and segments that are nobody's reference |
| Serve the new bytes under the old URL | A player that resumes a response would join two encodings without noticing the change of URL |
| Serve old segments while they are saved | It saves up to 40 s of encoding once, and needs the old record in every link component |
| Redirect each request to the new segments for its film time | Chosen. It costs a round trip for each segment until the player reopens the link |

The successor's id carries the original's `ViewerKey`. With a key of its own, a playing viewer would have been admitted again as a new one.

Apple's players get this one redirect although the authoring rules advise against redirects of media. The alternative was to end the film.

## Other cuts

The first version was stateless: an entry became all segments that overlap it, from a decoding start. I expected libavformat to
discard the overlap, as it does for a hidden pre-roll. It discards only the first overlapping fragment, and FFmpeg showed 204 frames
twice in a 24 s film with two false keyframes.

A cursor for each track now lets consecutive entries partition the new segments. That left entries which lie within one new segment: 60
repeated frames. Players built on libavformat, and VLC, get an empty box for those. The others get the segment again, because hls.js
treats a fragment without samples as an error, and Media Source Extensions overwrite a repeated range.

The cursor is on the serving host. When a load balancer changes hosts, one entry overlaps its predecessor.

## Another init segment

A new init segment in front of each fragment would suit browsers, but libavformat skips a second `moov`. The SPS and PPS in band work with
the old one: FFmpeg decodes 360p spans to the same frames after the init segment of 480p. Other decoders were not tried with a changed SPS.
