# Choosing a torrent's films

## The problem

The film was the largest file with one of nine extensions. So a sample was served when the film was in an archive, a playable
file lost to an unplayable one, a magnet link's selection was ignored, and a season pack became its largest episode.

## Names order, content decides

The host may not parse film bytes, and a reply to `add` cannot wait for a swarm. So names give the order of candidates, and an
index worker accepts or rejects each. Probing every file first would cost a piece per file, for a case that is rare.

Content cannot tell a sample from a film; only names and sizes can. A list of forbidden words fails on "The Sample" and
"Trailer Park Boys", so the rule compares how many such words two paths have. A general size ratio against unplayable files was
rejected, because a derivative can be a tenth of its original. It applies only beside archives, where the sample is often larger
than each volume.

Archives are refused by name, without a probe: FFmpeg can find a transport stream inside an uncompressed volume, and would play
a part of the film.

Only numbered episodes make a pack. Treating any two videos of similar size as two films would turn "a broken file beside a good
one" into a failed film under the id that `add` returned.

## Old ids keep their meaning

The id of a torrent's main film is its info hash, and stored torrents had no file index for it. A new rule would have changed the
file behind such an id at its next indexing. So new records are marked undecided, indexing stores its choice, and everything else
keeps the old rule. The price is that a pack's largest episode has another form of id than the others.

## What went wrong

Trying a second candidate reopens the film's source for another file. When sources began to linger after their last use, the swarm
returned the old one, and indexing examined the first file twice. The swarm now compares the file index, which also removed a loop
that had polled for the old source to close.

## Search

ICU's transliterator handles "ø" and typographic apostrophes, but is too slow to run on every title, so it is called once per
distinct character. With 10,000 titles of five words in four scripts, a search then took 28 ms on the event loop (median of 20, on
two busy cores), and 12 to 15 ms for the whole request once the folded titles were kept.
