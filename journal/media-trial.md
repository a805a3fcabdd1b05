# An independent trial of the media fixes

## Problem

The last round of media fixes had been tested only by their authors, on the inputs that had shown each bug.

## Method

A tester who wrote none of them (a model) generated about 80 new films. Each went through a real host and a simulated or libtorrent swarm, most of them also through the
scan. Segments were fetched from last to first, so that each follows a seek. Frames carry their number as a barcode. The sound is filtered noise, which is
correlated with FFmpeg's straight decode in windows of 0.25 s.

## Results

| Subject | Inputs | Result |
|---|---|---|
| Language tags | 27, in Matroska from two muxers and in file names | Right. `cmn` becomes `zh`, as in CLDR |
| Stretched audio | 10 codecs, ratios from 24/25 to 25025/24000 | No dropout. Opus and Vorbis dip for 2 to 4 ms at a few segment boundaries, where a tone's phase steps |
| The bit rate of `source` beside large audio | 5 files, sampled and scanned | **Five times too high** with FLAC that begins with silence |
| B-frames in `source` | H.264 and HEVC; FFmpeg and mpv under other names, and GStreamer | **83 ms late in GStreamer** |
| CEA-608: pop-on, roll-up, paint-on | H.264, HEVC and MPEG-2, in four containers | **Garbled in MPEG-PS** |
| Small timestamp jumps | 4 | Right from 0.6 s on. An overlap of 0.2 s loses its 5 frames, which is now a stated limit |
| 10 and 14 parts with other PIDs and an idle track | 2 | Right |
| Audio that moves to another PID | 2 | **Silent after the move** |
| A silent still picture before a join | 2, and one with B-frames | **Refused** with B-frames. Without them it cannot be told from a join |
| Slide rates | 6 | **One of 1,031 slides lost** at 3125/1001 |
| TrueHD and Vorbis at segment boundaries | 5, sampled and scanned | Within one sample |
| A change of bit rate in an audio file; a sparse track of MPEG-PS; headers that are sent once | 3, 1, 4 | Right after the scan |
| The decoding times of `source` around a hole | 2, sampled and scanned | Every seek point begins at its time in the playlist |
| Corrupt frames in VLC and GStreamer | 2 | Every frame, after [the fix](scanned-audio.md#vlcs-held-picture) |
| A kept film without its font and poster | 1 | The fonts come at once after the download's timeout, and are held until then, as documented |
| One line in a legacy encoding, with its language | 18 | **Romanian was wrong.** Ukrainian in KOI8-U is wrong by [design](subtitle-encodings.md) |
| Indexer crashes on one of two hosts | 4 films, 8 crashes | All are ready |

## Causes

| Failure | Cause | Fix |
|---|---|---|
| Bit rate | The decision to sample the audio was made from the film's first 2 s, which are often silent | Lossless tracks count with 400 kbit/s a channel in that decision |
| GStreamer | Like libavformat, `qtdemux` shifts the picture by the largest negative composition offset, but for each fragment | It gets the second header, with the smallest lead that leaves no offset negative. `hlsdemux2` maps its clock from the first decoding time, so the whole lead of 0.5 s was not tried. The film's first segment cannot have a lead, and stays late |
| Captions | MPEG-PS has one timestamp for all frames of a PES packet, and the pairs of the others were taken in decoding order | `temporal_reference` gives their times |
| Moved audio | FFmpeg's muxer stores the last frames of a track that stops at the end of the file, so the scan looked for the successor there | A track has also stopped if 5 s of video pass without it |
| The test of that fix | Those late frames then silenced the film's last segment. An early timestamp counted as damage only if a later packet contradicted it | One at a track's end is damage too |
| Still picture | Its last frame is decoded at its start, so the decoding times jump after it, and that looked like a join that indexing had missed | The jump counts from the latest presentation time |
| Slides | A rate that is no round number was rounded to hundredths | A stated rate below 20 is kept |
| Romanian | ICU's alphabet has ș and ț, and the code pages ş and ţ. So `ă` and `Ş` fitted Portuguese better, as `ã` and `ª` | Both count |

The trial's own first run also had failures that were its mistakes: a wrong track id, a colour matrix that the ladder rightly converts, and
expectations that the documents do not make.

## A second trial

Another tester (a model) tried those fixes and streamed fragments on 37 new films and 10 subtitle lines, through a real worker without a host. Each segment was made from last to first with fragments, and then from first
to last without. The fragments had to add up to the segment, and both passes had to give the same bytes, which held in every film. Pictures and sound were compared with FFmpeg's decoding as above.

| Subject | Inputs | Result |
|---|---|---|
| 10-bit H.264, HEVC, VP9 and AV1, with sizes that are no multiple of 8, full range, interlacing or temporal layers; MPEG-4 | 7 | Right |
| Slide rates from 1/3 to 19.999 | 8, in five containers | No frame lost |
| Audio that moves to another PID, also with another codec | 3, scanned | Right, apart from the window of 0.25 s before the move in two of them |
| A silent still picture before a join | 4, sampled and scanned | **One refused.** In MPEG-PS, **a frame was lost** at the join, and further films showed the same at any join and at the end |
| Captions with B-frames | 8, in four containers | **Garbled in AVI, and in H.264 in MPEG-PS.** The test of the fix showed the same in elementary streams |
| The bit rate of `source` beside 5.1 audio that is silent for 4 to 8 s of 60 | 7 | **32% and 60% too high** with FLAC and WavPack; now 5% and 11%. Still 30% with Vorbis, 92% with 24-bit ALAC and 140% with TTA, until the scan, after which all are within 1% |
| One line in a legacy encoding | 10, four of them Romanian | Right. ISO 8859-16 gives ş and ţ for ș and ț |

| Failure | Cause | Fix |
|---|---|---|
| Still picture | B-frames were decoded after the frame that ends it, and a seek began among them | A jump that indexing has found is never refused |
| Captions | Decoding times were taken for presentation times, and only MPEG-2 had a display order | The picture order count gives that of H.264 and HEVC, and a decoding time only anchors a sequence |
| Lost frame | The frame that is shown last had no presentation time, so the part ended one frame early | A reordered stream shows a frame after its last decoding time. My first condition also accepted a damaged decoding time, which an existing test caught |
| Bit rate | Samples were weighted by their duration, and a silent one lasts longest before it reaches the size limit | They have equal weights |

In two program streams with frames of 96x48, most of which have no timestamp, three of 420 frames are lost where FFmpeg repeats as many. GStreamer's lead was not tried again.
