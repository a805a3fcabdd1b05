# Checking a release beyond CI

## Problem

CI runs the release build on Debian 12 with many cores. About 35,000 changed lines had passed it, and had never run under a
sanitizer, on two cores, on Debian 13 or from the package. [The first sanitizer runs](sanitizers-and-fuzzing.md) were of 0.1.0.

## Method

| Check | How |
|---|---|
| Sanitizers | The `asan` and `tsan` presets, five system tests at a time, on a machine at a load average of 60 to 150 |
| Two cores | `taskset -c A,B make test`, while other programs used those cores at a lower priority |
| Debian 13 | `debootstrap --variant=minbase`, then `make package` and both suites. The root is entered with `pivot_root`, because the kernel refuses user namespaces inside a `chroot` |
| The package | Installed into a minimal Debian 12 root. In a network namespace with only loopback, the guide's commands run with default settings, and Chromium plays and seeks in four minutes of camera and screen footage (1080p H.264, 5.1 AC-3, from mkvmerge) |
| The service | That root booted in QEMU with systemd: install 0.2.0, keep a film, stop its swarm, upgrade, restart under requests, crash, remove |

## Findings, on b146e16

The sanitizers found no memory error and no race in the product. Their slowness, and the other environments, found more.

| Check | Finding | Kind |
|---|---|---|
| `tsan` | **A seek could lose a peer for good.** It cancelled a full queue of 200 requests, which Transmission drops silently. Cancelled requests counted against the limit, left the queue only when a later one was answered, and never timed out. 5 of 64 repetitions hung; `strace` showed 200 cancels and then no request | Product |
| `tsan` | After a hash failure, one slow peer could be the only one allowed to send the piece, for over 60 s | Product |
| Two cores | **A wait of 7 s behind a paused job.** A run had moved, and its old host saved the segment that the new one was encoding. Nobody needed that job, so it stayed paused, and the awaited segment queued behind it | Product |
| Debian 13 | The source did not compile: `ares_init` is deprecated, and a header lacked `<cstdint>` | Product |
| Debian 13 | **No HEVC film had `source`.** FFmpeg 7's metadata filter refuses a sequence parameter set without its video parameter set, and indexing took that for an unsuitable film | Product |
| Debian 13 | mpv 0.40 refuses an `edl://` entry in a playlist from the network, so the `.m3u` link of a film with subtitle files played nothing | Product |
| The package | Without a route, miniupnpc wrote `sendto: Network is unreachable` into the JSON log. Every test had port mapping off or an interface set | Product |
| The package | `reference` exited with 106 for a bad argument, and three commands with 1 for a missing file. The demo's URL scrolled away under the swarm's log | Product |
| The service | `systemctl enable --now` returned before the secret existed, so the guide's next command failed. The unit is now `Type=notify` | Product |
| The service | An upgrade without a terminal failed at dpkg's question about the configuration file. The etcd recipe never enabled authentication | Docs |
| `asan` | A test destroyed a viewer whose request was pending. A property dereferenced an empty optional, because `RC_ASSERT` evaluates both operands of `\|\|` | Test |
| `asan` | x264 leaks 32 bytes for each encoder, which failed 270 unit tests. It is suppressed; an unclosed encoder still shows through its codec context | Library |
| `tsan` | ICU creates its normalizers with uninstrumented atomics (2 tests). They are now static variables, whose guard is visible; a suppression would have hidden every race through ICU | False report |
| Debian 13 | The library's fault test depended on the hosts' random addresses, twice: a host without chunks, and twelve copies in twelve spaces, where the only free one can be beside the film's other copy. The second failed 1 of 15 runs, and 4 of 8 on a later commit | Test |
| `asan` | hls.js moves the position by 0.1 s after a long stall, which a test took for a skipped segment | Test |

A wrong guess: the two swarm timeouts looked like the loaded machine. Both logs showed a host that was idle, not slow.

## The second pass, on 118cad8

| Check | Unit tests | System tests |
|---|---|---|
| Two cores, in three parts on three pairs | 1,433 of 1,433, and 56 of the player | 696 of 696, in 60 minutes in all |
| `asan` | 1,433 of 1,433 | 692 of 696, and no report |
| `tsan` | 1,433 of 1,433 | 691 of 696, and one report |

The package played on Debian 12 and 13, and the service passed its sequence. The swarm's hang did not recur in 64 repetitions.

It was a mistake to start six suites at once on ten cores. Three `tsan` unit tests reached CTest's timeout, encoders ran at half
of real time, and browsers missed their own timers. Each failed test passed when it was repeated on quieter cores:

| Failure | Cause | Change |
|---|---|---|
| A killed host's saved segments (`asan`) | The references took over 60 s, and the viewing expired. No segment was lost | The requests come first |
| A report in ICU's language tables (`tsan`) | Uninstrumented atomics again | The system tests suppress races through `libicuuc` after all. `called_from_lib` gave false reports on a mutex that two ICU libraries share |
| A random walk (`tsan`) | The test's own `play()` had no handler for Firefox's `AbortError` | It has one |
| Another random walk (`tsan`) | **A defect of the page.** The player copies the list of hosts once. If the film's description arrives before that list, and the host dies before the open's reply, the player retries only that host | Open |
| The audit (`tsan`) | One wait was `starved` and `fair_share_denied`, while calls between hosts timed out on loopback. CPU starvation is likely, and not proven | None |
| Long damage (both), a slow link and bitmap subtitles on a phone (`asan`) | The first timed out behind the encoder. The others were not diagnosed | None |

Between the passes, two more tests turned out to depend on speed. The starved host stayed pinned to a core that others kept
busy, so it never recovered. The dead swarm had supplied the whole film before the test stopped it.

### Debian 13

1,439 of 1,441 unit tests and 693 of 696 system tests passed there, and one is skipped. These failures did not occur on
Debian 12. The first two have been fixed since, as K7 and K6:

| Test | With FFmpeg 7.1 and Transmission 4.1 |
|---|---|
| `AudioFilesTest.ADelayAndAGapInTheTimestampsAreSilence` | The four segments in a gap of an audio file are refused as damaged instead of being silent |
| `IrregularFilmTest`, `Mp4Mpeg4WithEveryFrameFlagged` | Frames from 48 on, and again from 96 on, differ from FFmpeg's own decode |
| `test_ass_styles_and_positions_are_drawn_unless_a_font_is_missing[chromium]` | The dialogue was not on the canvas. It passed in the first pass |
| `test_film_plays_from_one_seeder[http-True-TransmissionSeeder]` | Transmission never reported that it was ready. It passed in the first pass |

## Release 0.4.0

About 60,000 lines had changed since the second pass. The machine had a load average of 70 to 290 throughout.

| Check | Commit | Result |
|---|---|---|
| `make demo` and `make package` in a fresh clone | 652ce5af | Chromium played and sought in the demo. Installed into a minimal Debian 12 without recommended packages, the guide's commands worked, and Chromium and mpv played |
| Unit tests on two cores | 652ce5af | 2,414 of 2,415, in 60 minutes; see the precompiled header below |
| System tests on two cores: the 33 files that most depend on speed | 652ce5af, 010269db | 99 of 99; 144 of 144, and 8 expected failures |
| `asan`, 21 files of system tests | 064dfcef | No report. 212 passed and 4 failed |
| `asan`, 9 files | 6e32245f | No report. 92 of 92, and one expected failure |
| `asan`, `evening-faults-overlapping` and `evening-premiere-outage` on six scaled hosts, seed 54101 | 064dfcef | No report, and no wrong, lost or stale byte in 13,069 checked segments. Each host got a tenth of a core, so there were 479 starved waits, two late replies and two violations of P4 |
| Debian 13, without optimization | 061bfcb9; 0bb97c86 | 601 of the 604 tests of `libav_test` and `media_test`, and the other three after their fix. On the later commit, every program and unit test compiled |

| Check | Finding | Kind |
|---|---|---|
| Debian 13 | **The source did not compile,** for the second time because a header lacked `<cstdint>` | Product |
| The package | Without recommended packages it had no certificate authorities, which HTTPS trackers and web seeds need | Product |
| Debian 13 | FFmpeg 7 ignores the output options `-color_trc` and `-color_primaries`, so the HDR films of five test files and four benchmarks were SDR. It also writes two audio frames for `-frames 1` | Test |
| `asan` | A test took the state `kept` for the catalogue's `was_kept`, which follows it by a synced write. With 400 ms added to each `fsync` it failed, and after the fix it passed three times of three. Ten other files passed with 100 or 400 ms | Test |
| `asan` | The test of slow readers measured the sanitizer's quarantine | Test |
| `asan` | In two tests of unhealthy hosts, instrumented workers at a low priority made no progress for 5 s, so their hosts were rightly sick. Both passed at the normal priority | None |
| Two cores | `JsonTest` failed in a build with a precompiled `nlohmann/json.hpp`, and a two-line program passes without it. The header then instantiates the serializer of integers before `core/json.hpp` specializes it, which silently removes the range check. **Do not precompile that header alone** | None |

Preloading the simulator's `playhead-sim-slow-disk.so` turned a rare failure into a certain one in a minute, where repetitions would have needed luck.

### The scripts of earlier bugs

Of the 181 scripts that reproduce [earlier bugs](bugs/), 175 gave the right value at once, as did 73 older ones. They found no regression. Ten of their lines
looked for chunks in the former directory, and were corrected first, because they would have passed on an empty list.

| Script | Result |
|---|---|
| [D10](bugs/d10-dead-disk-counts-as-copy.md) | Its set-up, a preparation of 1,000 segments, exceeded 120 s at a load of 290. A second run passed |
| [V13](bugs/v13-late-switch-is-kept.md) | Its set-up gives Firefox 0.5 s to begin a switch, and failed once. Three further runs passed; the cause was not proven |
| [C10](bugs/c10-old-host-drops-keep.md) | [Retired](catalogue-join.md#promises-and-cases-that-changed): 0.2.0 no longer runs beside this release |
| [D22](bugs/d22-smaller-quota-evicts-nothing.md), both modes | [Retired](source-store.md#promises-that-changed): it expects the eviction of a released film, which is now in the trash. Its unit test covers the cache |
| [D15](bugs/d15-failed-stat-hides-chunk.md), one of two | Retired: a start no longer calls `stat` on a chunk, so the fault cannot be injected. The same with a failing `pread` passes |

Not run: `tsan`, the unit tests under `asan`, the system tests on Debian 13, and the service under systemd.
