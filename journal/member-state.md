# Members' progress and devices

## The problem

A position lived in one browser, and a TV needed a link of 300 characters for each film. The fleet had to store something for each of
100,000 members, with 60,000 of them playing: 15,000 writes a second at one every 4 s. Nothing of it may delay a seek.

## Where the records are

The figures of the options that were not built are calculated.

| Option | Cost | Verdict |
|---|---|---|
| etcd | 15,000 writes a second, and 1 GB at 100 films a member | It carries the leases, so no |
| A `ReplicatedMap`, as for the catalogue | Each of 3,000 hosts applies every write and holds every record | No |
| One file for each record, on three hosts | 300,000 files on each host of a small fleet; repair must list and compare them all | No |
| SQLite or LMDB on each host | Solves the local part only, and brings a second format to checksum, scrub and migrate | No |
| **4,096 shards, each one checksummed text file, on three hosts** | A host of 3,000 has four shards and 15 writes a second | Built |

With 1,024 shards, a third of 3,000 hosts would have two or more and a third none, and a shard would be four times as large to rewrite.

A shard is sorted lines, and is not cached. A read takes the file from the page cache, verifies it and copies out one record's lines,
on a blocking thread. So memory does not grow with the members, and there is no cache to invalidate. Rewriting a shard for each position would
write 25 members' records 15 times a minute, so writes go to one journal file, which all writes of 100 ms share, and reach their shards after a minute.

Fields are last-writer-wins registers, so a write needs no read and a stale read destroys nothing. A host whose clock is an hour ahead would hide
all writes for that hour. Replicas therefore return the timestamp that they hold, and a writer that sees one from its own future writes again above it.

A fault run stopped two of three hosts, and the third confirmed a new device alone. It was then killed, and the two others answered 404 until it
returned. A host that stops has left the fleet, and nothing tells a restart from a shrinking. Requiring two copies while the peak size of the last day is above one
would refuse every write during each restart in a fleet of two, and for a day after a fleet has shrunk to one. We kept the single copy for hosts that have exited. A later run
lost a confirmed device with that host's disk while the two others were still draining, so a draining host now takes the second copy if only one other host is registered.

## Finding a shard after the fleet has changed

[Fixed replica sets](member-replica-sets.md) have since replaced this, and the single copy above.

When 12 hosts become 24, one shard in eight has three new hosts. A majority read would then say that a member has no position and that a URL does not exist.

| Option | Why not |
|---|---|
| A new replica refuses until it has asked all hosts for its shards | 9 million connections when 3,000 hosts start |
| A table of shard locations in etcd | It needs a leader, and stops with etcd |
| A marker that travels with complete copies | Somebody must decide that a shard is new, which is the same problem |

Reads are rare, so they pay: they ask the first six hosts, and 48 if none of those has a *file* of the shard. A file appears only from another host's
file or a minute after the first write, by when the previous hosts have sent theirs. A first design counted any copy, and would have let one fresh write hide the rest of its shard.

A read returns after five of six replies, because two hosts have each confirmed write. In a smaller fleet it waits for all: a host that returns with an old
disk would otherwise answer itself first.

A write first needed two of the *reachable* sites, so a site that was cut off confirmed writes alone, and a device that it had added was unknown to the others. The independent audit
found that. With three sites, reads and writes now need two. With two, that would stop both whenever one is silent.

Shrinking is the dangerous direction. Hosts that stop together may have all three copies, so a stopping host refuses further writes and makes sure that two staying hosts have each shard. In
a rolling restart that is only an exchange of digests.

## Devices

| Credential | Length | Problem |
|---|---|---|
| Signed, without state | 34 characters for an account, a number and 64 bits of signature | Too long to type with a remote control |
| **Random, looked up by its hash** | 16 characters, 80 bits | One read for each host, then cached |

A tombstone in the member's record could not remove a device: caches would need to expire within 5 s, and an old backup would bring it back. The revocations already reach every
host within 5 s and are never undone, so a removal is one of those, with the latest possible expiry. A device inherits the issue time of the token that added it. With its own time, a member
could have paired a device in the seconds before their revocation reached that host, and kept it.

Pairings are in the memory of one host. A replicated code could be used once at each replica, and a fleet-wide rate limit would need a counter with consensus. Losing a code costs a TV one reload.

## How long a device lasts

A device first lasted until it was removed. So a token of one hour gave access for good, and a site that ends a membership by issuing no further token ended nothing.

| Option | Verdict |
|---|---|
| The device ends with the token that added it | Safe, but it is the link that lasts a day again |
| It works while the member has used a token that is still valid | With tokens of an hour, Kodi works for an hour after each visit to the site. It is `edge.device_grace_s = 0` |
| A claim with which a site allows devices | Safe only by making the feature absent until the site is changed |
| **The same as the second, plus 30 days** | A former member keeps a month at most, a current one opens the page monthly, and the URL never changes |

A use of a member's own token writes its expiry in the background, without a read, once for each host and 14 hours. A device's request reads the record only when the
expiry that its host knows has passed. An expired browser gets a 403 and not a 401, on which the page would forget its token.

## Rolling upgrades

Hosts of the previous release took part in the storage order and answered no call, so most shards had no quorum. The order now leaves them out, and the upgraded hosts are a fleet
that grows from one. Such a host would accept a paired browser's token whatever had happened to the device. A key of its own for those tokens would have made the page sign out at
such a host, so no device is added during the upgrade instead.

The additional write above shifted the timing of a test and showed an older race: a call that a dead host refuses fails a moment before the probe that makes it suspected. A read then found
the same six hosts, and gave up. It now waits up to 0.3 s for the order to change.

## A tree that can be scanned

Players probe every media file of a share, and a probe looks like the start of playback. Real files would start a download for each film that is not kept. So every film is a `.strm` file, which Kodi and Infuse
read only when it is played. VLC 3 has no WebDAV client, so a directory's `GET` is an `.m3u` playlist, and a `.strm` file is one too for VLC, mpv and Kodi, with the member's position.

A stable link signs a plain link and redirects. The link is a function of the device, the film, the address and a period of six hours, so it needs no state, and a player that opens its URL four times has one viewing. Two guesses were wrong:

- `Cache-Control: private, max-age=N` on the redirect did not stop FFmpeg 5.1 from asking again at each seek: four requests for one start. With `max-age=N, private` it makes one.
- libavformat resolves a DASH manifest's URLs against the URL from before the redirect, so nothing played. Such a manifest now has a `BaseURL`.

## The position of a link

The inferred playhead steers encoders, and follows the reads at most 20 s behind. mpv reads 150 MiB ahead, 7 minutes at 3 Mbit/s, so that playhead is useless for resuming.

| Estimate | Fails when |
|---|---|
| The read position, less a constant | Buffers range from 8 s to minutes |
| The clock since the latest seek | The player pauses |
| The clock, stopped while nothing is read | A player reads in blocks of 10 s |
| **The same, and after a gap it advances by what is then read, up to the gap** | A seek stays within the cache |

A simulated player with buffers of 20 to 600 s, blocks of 0.5 to 8 s and pauses of 5 s to an hour stays within 10 s. Real players found more:

- mpv reads a small film, or the last minutes of any, at once and then sends nothing. Holding back the file's end would show when it stops, but stalls a viewer who skips ahead. mpv keeps the connection of
  its URL open until it stops, so the host does too, after the last byte. That works for the manifest as well.
- Kodi without a sound card flushed its buffer every 4 s, and so never reached the 5 s that separate playback from a probe. A seek to about the current position now keeps the played time.
- After the loss of a link's home, the player reads on from the end of its buffer, which looked like a seek: 118 s late in the test. The record now has the read position, and the next home continues from it.

A burst of reads after a steady phase would reveal a forward seek within the cache. A faster network or a quiet scene causes the same burst, and a late position skips film, so that was not built.

The position was first checked through the API alone. A browser resumed up to 15 s before it, to start at a keyframe, which with an estimate that is 2 to 6 s early missed the 10 s. That tolerance is now 5 s.

## The stream limit

Refusing a further stream puts a call on the path of an open, and needs to know when a link has ended, which nobody says: changing films in Kodi would be refused for 15 s. So the newest stream wins. A first rule
counted every stream of the last 15 s, under which one that had just been abandoned would have displaced an older one that was playing. A stream counts only if it has played after the newer one began.

## Listings

Each host keeps an immutable index of titles, and builds it on a blocking thread. A listing first waited for a rebuild after any change of the catalogue. With 20,000 films, on four overloaded cores, a
page after a rename took (300 requests each):

| Version | p50 | p99 |
|---|---|---|
| A whole rebuild, with the folded titles reused | 113 ms | 194 ms |
| The previous order reused too, and changes that the index does not show ignored | 99 ms | 175 ms |
| Above 5,000 films, the previous index answers while a timer rebuilds it (with 2,000 members) | 21 ms | 44 ms |

The guess that sorting was most of the rebuild was wrong. Ignoring other changes does nothing in this case, but spares every host a rebuild for each change of the library.

Two listings had maxima of 102 and 104 ms. Formatting WebDAV's dates with `strftime`, and computing a link's size once, took its p50 from 44 to 28 ms. Decoding a record without
its prefix, instead of renaming each key, took that of a member with 5,000 films from 46 to 41 ms. Both are single runs under different loads, so the second gain may be noise.

Two later runs of 300 requests for each listing. On eight cores of an idle machine, beside an import on other cores, the p99 was at most 85 ms ("continue" of the
member with 5,000 films) and one request took 105 ms; the two rows of title pages were cut from its output. On four shared cores at a load average of 75 to 110,
three rows missed 100 ms at p99: a page of titles with 216 and 180 ms, and that "continue" with 152 ms.

## Which stream is the oldest

The system test of the stream limit once ended the newer of two streams. A stream's start was the latest playback in its first report, so two that began within 2 s were ordered by chance.
Reporting the first sampled playback still failed in 3 of 24 runs under load, because the recorder samples only a viewing's latest statement. With the time of the first `playing` statement, 48 of 48 passed.
The time of the open would have ended another device's stream while a player reopens.
