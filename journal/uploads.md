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

A host with viewers paces transfers at 100 MB/s. At that rate the p99 of a seek rose from 720 to 776 ms (8%) for a transcode, and from
100.4 to 110.4 ms (9.9%) in `source`, in one run of three alternations. The second has no margin. Unpaced uploads beside viewers
were not measured.

## What the large run found

The import of 1,000 files and a film of 20 GB survived both kills, and was backed up. Its restore failed for one film of 841, the
large one. The output had lost the cause, but 30 MB on three hosts of 100 MB showed one: a restored film counts as a repair, an owner
defers a repair among nearly full hosts for 12 s, and the command gave up on space after 10 s. The owner now says that it defers.
That run was not repeated. On one host in memory, 20 GB were then added in 24 s, backed up in 33 s and restored in 48 s, byte for byte.

## Metadata

Every host holds every record, so a record stores metadata only if its title does not state it. The title is parsed on demand, by
hand: the regular expressions for release names would take seconds for 20,000 films. Stored films so have series and years without
a migration. A poster is too large for the catalogue and irreplaceable, so it is neither there nor in the cache, but beside the
torrent on the film's likely owners.

## A backup that cannot be overwritten by an accident

Merging each export into the previous one would keep everything, but would hide that a nightly job runs against an emptied fleet.
Since a fleet never forgets a film or a member's revocation, a backup instead refuses a fleet that lacks one.

That was not enough. A fleet into which the same files had been added again passed the check, and its backup dropped a removed
device's revocation. So the members' fields and the other revocations are merged too. And the removal with which `add` cleans up
after a film that does not fit made a later restore skip that film; an upload that never finished now counts as no history.
