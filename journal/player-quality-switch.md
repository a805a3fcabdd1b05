# Switching quality in the player

[The last mile](last-mile.md) has the later change that shows a manual switch after 2 s.

## Problem

The new rendition usually has no saved segment, so its first one needs an encoder start. The target is a freeze under
100 ms. `bench/player_benchmark.py` measures the longest time between two presented frames around a switch, in headless
Chromium with software decoding. A frame lasts 42 ms, so the freeze is that gap minus 42 ms. The browser, the host with
x264 and a swarm at twice the bitrate shared four cores with unrelated work (load average 20 to 60 on 32 cores).

## Options

| Variant | Switches | Median gap | Longest gap |
|---|---|---|---|
| No switch | 6 | 50 ms | 83 ms |
| Manual, flushing the buffer at once (`hls.currentLevel`) | 3 | 967 ms | 1,833 ms |
| Manual, fetch and then replace: first version | 3 | 3,421 ms | 4,088 ms |
| **Manual, fetch and then replace** | 18 | 83 ms | 167 ms |
| **Automatic, taking over at the end of the buffer** | 12 | 83 ms | 200 ms |

`hls.nextLevel` was not tried: it selects its own switch point, which the statement could not name in advance.

A manual switch states `needed_from_s` 3 to 5 s ahead, fetches the new rendition until it is 6 s ahead of the playhead,
and only then removes the old video. An automatic switch removes nothing, so no position is encoded twice; the cost is
that it shows up to 30 s later.

## What failed

- The first version was worse than flushing. After a removal from 12 s, Chromium reports the buffer's end as
  11.999999 s, so hls.js requested the new rendition's segment *before* `needed_from_s`, which no run covers. The stream
  controllers now round the buffer's end, and a browser test checks the requested indexes. The tests had passed,
  because playback did recover; only the benchmark showed it.
- In the same version, loading resumed before the removal had finished, so hls.js first requested a segment at the old
  end of the buffer. Both faults were fixed together, and not measured apart.
- The first throughput estimate was the lower of the last three transfers' average and the latest transfer, if that
  exceeded 1 s. After a drop to 1.5 Mbit/s it went 720p, 360p, 720p, 360p within 2 s, because the next transfer was
  short at first and the average still held fast ones. A long transfer now replaces the earlier ones.

## What remains

The freeze was under 100 ms in 26 of the 30 switches. In one switch the buffer ran empty at the takeover; the other
long gaps came with no `waiting` statement, and their cause is not known. The guess that the benchmark's own reading of
each picture caused them is at best partly right: without it, 10 switches had a median of 83 ms and a longest gap of
133 ms. The decoder's reconfiguration under CPU contention is the next suspect; no run on an idle machine was made.
