# The disk quota

## Problem

With default settings on a 200 MB file system, prefetch filled the disk in 21 s, and every later segment was refused, also
after a restart. The quota was a setting that knew nothing of the file system.

## Options

| Option | Verdict |
|---|---|
| Derive a default from the free space at start | Not built. Logs, etcd and other programs use the same file system later. |
| Evict when a write fails with `ENOSPC` | Not built. By then the catalogue and the log cannot be written either. |
| **Chosen: the limit is the store's own size plus the available space, less a reserve** | It is measured at most once a second while there is room, and before every eviction. The reserve is a twentieth, at most 1 GB. |

The store's size and the available space are read at different moments. A file that is written in between would count as
both, so the smaller of the sizes before and after the measurement is used.

The consequence is that another program's files now evict segments. The test of a full disk had asserted that nothing saved is
lost; it now asserts that for the data in use.

## Order of eviction

This order lost films, and [was replaced](library-and-cache.md).

Source pieces go first, then source chunks, each only down to a fifth of the quota; then segments; then the rest of the
source. The reasoning: a saved segment saves a download and an encode, source saves only the download but serves every
rendition, and without a minimum share the download for the next segment would evict itself. **This order was not measured.**

## Preparation

`prepare` counted the segments that it had once seen saved, and reported 200 of 200 with 62 stored. It now asks the replica
hosts what they hold. When finished segments disappear, it fails and names the quota instead of making them again for ever.
