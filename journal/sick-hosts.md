# Telling a sick host from a damaged film

## Problem

A worker that hangs or crashes says nothing about the cause. Release 0.1.0 blamed the source after three failures, so a host
whose one core was shared with 48 busy processes disabled a segment for the whole fleet. A host whose workers could not
start, or whose disk failed, retried every 200 ms and kept admitting viewers.

## Options

| Option | Verdict |
|---|---|
| Let `source_damaged` expire | Not built. Players stop at the first 422, so an expiry helps only the next viewer. |
| Blame the source once two hosts have failed | Not built. A single host has no second opinion, and two hosts can share a cause. |
| Call a host sick after some failures | Not built. One film that crashes the decoder would take out every host in turn. |
| **Chosen: a check that involves no film** | The host starts a worker that must get CPU time, and writes and reads a file. Only that check makes it sick, or healthy again. |

A crash or hang on a segment is now always retryable, and `source_damaged` comes only from the decoder's own error on
verified bytes. Indexing still fails after three crashes, but only if the check passed after each. The cost: a segment that
really crashes the decoder is refused as retryable for ever.

## Mistakes

- The check first ran after every worker failure. Its worker is a process beyond the budget, which the test that counts the
  host's children caught. It now runs after a second failure within ten minutes, or after a failed write.
- Excluding sick hosts outright leaves a single host with no owner, even for saved segments. A sick host is the last choice instead.

The thresholds were chosen by reasoning. The tests break a host's worker program, its disk and its CPU; none measures how
often a busy, healthy host is called sick.
