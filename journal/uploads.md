# Uploads and backups

## The problem

A club's films are on its disks, and `playhead add` took only torrents. The documented backup had no film: after a restore of
"9 of 9" entries all nine were incomplete, and a revoked member was admitted again. Both need one mechanism, which puts bytes that
an operator has into the library.

## How bytes get in

| Option | Why not, or why |
|---|---|
| The command seeds a torrent, and the hosts download it | No new host code. But hosts must reach the operator's machine, a browser cannot seed, every byte is written twice (pieces, then chunks), and downloads are limited to 12.5 MB/s. Not built |
| Stage the file on one host, and add it when it is whole | One pass over the source. But it needs a second kind of storage with its own quota, repair and cleanup, and the loss of that host loses the upload. Not built |
| Hash first, then write into the copies | Chosen. The id is known before the first byte, so placement, reservations, manifests and repair are the existing ones. The only state is which chunks the holders have, so any host resumes any upload |

The library placed a film only after indexing, and indexing needs its bytes. An upload breaks that cycle by recording the film's
files when it is added. Indexing then reads the chunks as they arrive, and a file that is no video fails after its first part.

The price is a second pass over the source: 1.2 s of 13.4 s for 6 GB from the page cache on four cores. From a slow disk, a file
that the page cache cannot hold takes twice its reading time. The next file is hashed while one is sent.

## Nothing twice

A torrent's hash covers its names. Canonical names would make the id depend on content alone, but backups, original links and
subtitle languages need the real ones, and a new subtitle file would still change the id. So padding follows each file, which makes
the video's piece hashes independent of everything else, and the record has their digest. Sampling a few blocks would be faster,
but would call a repaired copy of a damaged file "present".

Films from torrents are found by the video's size and compared with their piece hashes. The first version ignored the pieces that
the video shares with its neighbours. A backup test found that by accident: a file that differed in its last 8 bytes was reported
as present, under the other film's id. Those ranges are now compared with the library's bytes, and so are subtitle files.

The same shared pieces cannot be verified at a restore, because the library never had `release.nfo`. So a backup has a SHA-256 of
each file, and a restore sends only a file's own bytes.

## Rate

The roofline for one GB on these machines: SHA-1 takes 0.85 to 1.1 core-seconds, once in the command and once in a host, both in
parallel. The serial part is the owner's event loop, which encrypts and sends each chunk to the other copy. It took 1.1 s a GB, with
a flat profile: encryption 26%, the kernel 24%, copies 16%, checksums 8%. With 0.2 s of hashing before it, that is 770 MB/s. On the
idle machine, uploads reached 420 and 447 MB/s, and `cp` with `sync` 146 and 493 MB/s, so its disk was the nearer limit. A third run
did not end within the time allowed. Where `cp` exceeds 1.1 GB/s, as in memory (1.6 GB/s), 70% is out of reach without a second loop.

| Version, 1.2 GB on four shared cores | Hosts' CPU s per GB | Largest host's peak memory |
|---|---|---|
| Through any host, each chunk copied out of the request | 5.8 to 7.6 | 603 to 628 MB |
| To the owner's public URL, chunks as slices of the request; tcmalloc arrived in between | 4.7 to 5.7 | 111 to 118 MB |

The three changes were not measured separately. The likely cause of the memory is that each of 48 blocking threads kept freed chunks
in its own malloc arena. On those four cores, which the command and three hosts shared with other work, the rate stayed at 36 to 57%
of `cp`.

## Uploads beside viewers

A host with viewers paces transfers at 100 MB/s. The first measurement had no limit on the links, and gave +8% for the p99 of a
transcode and +9.9% in `source`. That hid the main cost. `bench/uploads.py` now limits what each host sends, with `htb` on loopback
and a group id for each process, because a connection's source address does not identify its host there. On the idle machine, in ms:

| Upload | Rate | 720p, p50 / p99 without; with (samples) | `source`, the same |
|---|---|---|---|
| Paced by part, links of 1 Gbit/s | 97 MB/s, 78% of the link | 398 / 542 (400); 436 / 625 (443) | 56 / 80 (612); 65 / 126 (696) |
| Not paced, no limit | 301 and 313 MB/s, 42% and 79% of `cp` | 381 / 491 (86); 456 / 724 (151) | 54 / 76 (137); 63 / 99 (231) |
| `cp` and `sync` beside the first | | 438 / 8,732 (91) | 56 / 2,590 (225) |

So the pacing is needed, and at three times the rate `source` suffered less than behind a link. The owner sent each part of 8 MiB to the other
copy at once, and viewers' packets waited behind it. The queue of the owner's link, sampled about 600 times with links of 200 Mbit/s and
uploads paced at 20 MB/s:

| Pacing | Queue in kB, p50 / p90 / p99 |
|---|---|
| Each part waits for its turn | 592 / 789 / 920 |
| Each chunk of 1 MiB does | 0 / 526 / 721 |
| And `SO_MAX_PACING_RATE` spaces the packets, at 105% of that rate | 0 / 0 / 0 |

[A busy link](busy-link.md) rejected that option for viewers' connections, because BBR takes the paced rate for the path's. No viewer waits for a
background connection. What remains is CPU time: an upload at 100 MB/s costs the hosts about half a core, and an encoder that uses all four loses that.

With paced packets, two runs gave [the figures in the manual](../docs/import.md#speed). In the quiet one, the 720p p99 rose by 7% instead of 15%, and that of `source` by 7 ms instead
of 46. But `source` now takes 25 ms instead of 80 without an upload, so the target allows 2.5 ms and is missed. The other run's virtual CPUs waited for their machine, and both rose more.

We have not isolated the remaining 7 ms. The machine used 9 cores on average, and the hosts have 12, so a request often needs a core that is busy. An upload adds two bursts at the
priority of a remux: the SHA-1 of a part, 7 to 9 ms by the roofline above, and 1.1 ms of the event loop for each chunk. The first is as long as the rise, so the next experiment is to verify
parts on a thread of lower priority. A lower rate cannot help much: 70% of the link is 88 MB/s.

## What the large run found

The import of 1,000 files and a film of 20 GB survived both kills, and was backed up. Its restore failed for one film of 841, the
large one. The output had lost the cause, but 30 MB on three hosts of 100 MB showed one: a restored film counts as a repair, an owner
defers a repair among nearly full hosts for 12 s, and the command gave up on space after 10 s. The owner now says that it defers.
The repeated run passed: the import took 125 s, the backup 48 s and the restore 81 s.

## Files that are not whole

A copy that has stalled looks like any other file. The options:

| Evidence | Verdict |
|---|---|
| The file has changed recently | Sonarr calls its hook the moment that a copy ends, and a stalled copy is old. Not used |
| A process has it open for writing, by `F_SETLEASE` | NFS and SMB refuse the lease without a delegation, and a seeding client keeps its files open. Not used |
| The indexer reports a truncation | One implementation, in the sandbox. But the film is listed and partly sent by then, and torrents must still play. Not built |
| **The top-level headers declare more bytes** | A few reads, in the command and again in the page. MPEG-TS declares nothing |
| **A piece has the hash of 4 MiB of zeros** | Finds allocated files, and the host sees it in the hashes that it gets anyway |

## Two uploads at once

Two hosts could each add one video under its own name. Removing the later film afterwards needs both hosts to see both, and the later in etcd's
order may have the earlier timestamp. So the digest's first host in the rendezvous order remembers the first film for 10 s, and the other waits
for the catalogue. If that host does not answer, the upload goes on: a duplicate is better than a refusal.

The test that an upload is never announced found one way: a magnet link with the film's hash gave it that link's trackers. It is now refused.

## Metadata

Every host holds every record, so a record stores metadata only if its title does not state it. The title is parsed on demand, by
hand: the regular expressions for release names would take seconds for 20,000 films. Stored films so have series and years without
a migration. A poster is too large for the catalogue and irreplaceable, so it is neither there nor in the cache, but beside the
torrent on the film's likely owners.

A tree as people keep it showed what the names lacked: an episode without a season in `Season 2` collided with that of `Season 1`, editions in one
directory lost their poster, and all daily episodes of a year had one title. `CD1` and `CD2` are episodes and not one film, because only the parts of a DVD can be joined bytewise.

A second tree found films that were taken for episodes. Any number that could be an episode's kept a release name from getting its year, so
`300.2006.720p` had none, and `Star.Wars.Episode.3.Title.2005` joined a series. Now a bare year after the number makes a film, unless the number has a season or
an `E`, or the year directly follows `Episode 3`. The price: `01.Pilot.2004` outside a season's directory is a film, as `01 Pilot (2004)` always was.

A v1 pack of three episodes of equal size was added twice. Local files are found by size, with the film's own first, so the neighbour's part of a shared piece was read from
the film's own video. Preferring equal names everywhere would break a library whose files have been renumbered, so only neighbours are found by name first.

## Damage in a backup's own files

A line with a flipped bit is often still JSON, and a list that is cut at a line's end has no invalid line at all. So a checksum for each line would not do,
and rebuilding a manifest from `SHA256SUMS` would have to guess which file has which index. Each list and manifest has a second copy that ends with its SHA-256
instead. The originals keep their form, so earlier backups restore as before. A restore that cannot read the revocations stops before the first film.

## A backup that cannot be overwritten by an accident

Merging each export into the previous one would keep everything, but would hide that a nightly job runs against an emptied fleet.
Since a fleet never forgets a film or a member's revocation, a backup instead refuses a fleet that lacks one.

That was not enough. A fleet into which the same files had been added again passed the check, and its backup dropped a removed
device's revocation. So the members' fields and the other revocations are merged too. And the removal with which `add` cleans up
after a film that does not fit made a later restore skip that film; an upload that never finished now counts as no history.

A film that is removed during a backup is in its catalogue without files, so the backup repeats, at most five times. A stale fifth pass exited with 0, and only a restore would have
shown that. It now fails.
