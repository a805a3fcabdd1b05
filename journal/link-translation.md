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

A cursor for each track then let consecutive entries partition the new segments. It was in the serving host's memory, and behind nginx with three hosts
FFmpeg got about 4,000 frames for 1,920. Keeping it at the link's home would have lost it with that host.

Now each boundary between entries moves back to its decoding start. That is a partition, each entry can be the target of a seek, and no state is needed. The first entry
after the move repeats what lies between that start and the boundary. An entry whose two boundaries coincide is empty, and no one reply suits every player:

| Player | An empty box | The covering segment again | It gets |
|---|---|---|---|
| libavformat's DASH demuxer | Ends the film | Shows frames twice | A refusal, which it skips |
| VLC | Plays on | Not tried | The box |
| Chromium's own | Plays on | Appends it: 66 s of sound for 42 | The box |
| GStreamer | Hangs | Requests the same two entries for ever | A `moof` box with the entry's time and no samples before each entry. In audio that is all; in video it then switched and skipped 4 s, so the segment follows. An empty `mdat` box after it stopped the player |
| hls.js, Shaka Player | An error in hls.js | Overwrite it | The segment |

## Another init segment

A new init segment in front of each fragment would suit browsers, but libavformat skips a second `moov`. The SPS and PPS in band work with
the old one: FFmpeg decodes 360p spans to the same frames after the init segment of 480p. Other decoders were not tried with a changed SPS.

## The remaining 410s

| Case | What reaches it | Decision |
|---|---|---|
| The channel count | The scan finds that copied AC-3 goes from stereo to 5.1 | It continues. The frames are the same as before the move, and state their channels |
| The frame rate | fd916d25 rounded 100/7 frames per second to 14.29, and so had a timescale of 91,456 instead of 51,200 | The successor's id carries the old timescale, and fragments and init segments are converted to it |
| The codec | A release that can no longer copy a track | It stays. No decoder takes another codec in mid-stream, and adaptive players leave a variant at a 410 |
| A lost index | Both replicas' disks; eviction needs indexes in over half of a cache | Today's profile indexes the film again, without corrections if the link had none |
| A host of fd916d25 | Its own code decides on the move, and refuses the link | It stays |

The timescale is in the id and not in the segment's name, because a player that switches variants after the move loads a new init segment,
and must not mix the two. After an upgrade from fd916d25, such a film had all 572 frames in `360p` and in `source`, 69.98 to 70.00 ms apart.

An upgraded host could refuse to index a film for a host of fd916d25. That host asks only when its encoders are all busy, so the refusal would
stall every viewer of its films to spare the links on one host.

The test of a lost index found another bug. If the index was lost before the move, the link got `over_capacity` until the film had moved, and FFmpeg would have skipped those
segments. The request is now held.
