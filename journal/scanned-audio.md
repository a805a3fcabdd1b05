# Audio in the scan, and damage that reaches `source`

## Damaged AAC

Chromium ends playback at an AAC frame that does not decode. Links avoided copies in stereo, and had no remedy for 5.1.

| Option | Verdict |
|---|---|
| No AAC copy for Chromium | It loses 5.1, and every viewer costs an AAC encoder |
| Decode every copied frame | Right, but it adds a decoder to a job that otherwise only copies. Not timed |
| The same, until the scan has decoded the whole track without an error | Chosen. The bytes are the same before and after |

With one byte changed in every third frame, Chromium stopped at 0.4 s in stereo and in 5.1, and now plays to the end. The rule for stereo is gone.

## Bit rates and channels

AAC that begins with silence declared 5 kbit/s for 75, with a peak of 296. The scan now adds up each segment of a copy. More channels change the
init segment, so they are a correction: the time of a frame from which indexing describes the track.

## The frame grid after a join

Timestamps in milliseconds are rounded to the grid of the track's first frame. An appended file has another grid, and a tone had phase steps of 1.3 to
2.7 rad at segment joins. The scan splits the track into runs whose timestamps stay within 2 ms of the counted samples, and stores the shift of each that
needs one. The steps are now under 0.2 rad. A steady drift ends runs too, but gradually, and gets no shifts.

The first version corrected intact Vorbis, whose frames vary in size, and intact TrueHD, whose first timestamp is rounded by more than the threshold.

## Timestamps across keyframes

The repair of a run stopped at any keyframe, to bound the read after a hole. It now stops only at one that the index lists, and the index keeps
the keyframes that are in every longest ascending subsequence. That alone failed where six damaged keyframes outnumbered the five after them.

The test found another bug. Above 30 fps, a segment can begin one frame before a keyframe that is no seek point, and a worker that started at that
keyframe lost the frame.

## VLC's held picture

VLC showed 190 and 194 of 285 frames of two films with a hole. The second header lists the hidden frames.

| VLC gets the second header | Result |
|---|---|
| In `skip` segments | The decoding times step back by 0.5 s. VLC lost 8 frames there, and the rest of that interval differed from FFmpeg's |
| Always | 284 or 285 of 285 frames. But from the film's start, where the decoding times are negative, its MPEG-TS output had the picture 0.41 s before the sound |
| Always, with its decoding times moved to those of the first header | Chosen. VLC passes on every frame that FFmpeg decodes, with the picture within 0.04 s of the sound. Its own video output wrote 576 pictures for a film of 576 frames with two corrupt ones |

The edge edits the header's times, and so copies each segment once. Doing that only for `skip` segments would save the copy, but the segment before a hole
has a held frame whose duration also moves the decoding times. That was not built.

## The scan's priority

At nice 19 a scan has about 1/70 of the CPU weight of an ordinary process, and tests timed out on a busy machine. A busy host would keep a wrong index
for the same reason. It now has the encoders' priority; it is one thread, and its reads are paced.
