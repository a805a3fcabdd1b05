# A backup is a join

A nightly job runs whatever state the fleet is in, so the first backup after a disaster met the only good copy with the worst data
([BK1](bugs/bk1-backup-replaces-torrent.md), [BK10](bugs/bk10-backup-replaces-newer-state.md)). The options were weighed by reading; none was timed.

| Option | Verdict |
|---|---|
| Refuse a fleet that looks damaged | It exists for a fleet that lacks a film. An old disk looks healthy, and a refusal also keeps new films out |
| Keep generations of the lists | The operator must find the last good one, and loses what came after it |
| Join the lists by the fleet's own rules | Chosen. All three are CRDTs already, and a restore is the same join, so a backup followed by a restore gives at least what the restore alone would |

The catalogue's join is the function that a restore uses, so another fleet's entry counts only if the two share an addition. That
lost the edits of a film that a scheduled `add` had brought to the new fleet first, as a tester showed. So both commands now copy the title and the
metadata into such an addition, with the earliest timestamp that follows it, which any real edit overrides. `catalogue restore` does not.

A torrent is not part of an entry, which has only its digest. The joined line takes the torrent of the side whose digests the join has
kept, and the other side's metainfo if it has none.

The join can hide a film that the fleet serves, because the backup has its removal. That is reported with exit code 1, since only the operator
knows which of the two is meant.

The previous lists are read through an index of line numbers by key, so memory does not grow with the torrents.

## Proving a list whole

A list and its copy that are both empty agree with each other. A checksum line inside the list would break the programs that read it, and
requiring the copy would fail a backup that has lost only that. So a third file has the checksum, in the format of `sha256sum`, which also gives
the operator a way to accept a repaired list without a new option.
