# C64: entries of two origins can be ordered wrongly (partly open)

- **Found by** the tester of C51's and C52's fixes (a model). A developer (a model) found cases 2 to 4 by reading.
- **Symptoms:**
  1. The fleet is stopped and etcd has lost its data. A host restores a removal that it made under another etcd. The fleet's hosts
     start, and delete their kept film. They also did if that host wrote it over an earlier removal, or was their peer (C61's cost).
  2. A joining host has removed a film and added it again under another etcd. Its record replaces the fleet's, and so does its
     source if it chose other files.
  3. etcd has lost a removal, and its hosts have restarted. A film of another origin comes back.
  4. As in C62, but the host with the removed film returns first.
- **Cause:** A fleet has no identity that survives a loss of etcd's data, so another origin may be this fleet's or another's.
  Every removal in etcd counted as this fleet's, however it had got there.
- **Fix:** An entry records the versions of other origins that it has observed, and whether it was copied into etcd.
  1. A removal from an export, a disk or a peer deletes only an addition that it has observed. A `remove` under the fleet's
     own etcd still applies to every returning host, as the API promises.
  2. If a command added etcd's film, the joining host discards its removal, and the two additions are merged as in C51.
  4. The returning removal ends a `release` that precedes it.
- **Tests:** `SecondOriginTest`.
- **Cost:** Two members of entries and one of exports. A restored removal is undone by a host whose addition no exporting or removing host
  had observed. While etcd is down, that host serves the film. A snapshot from before a loss of etcd's data restores its choice of
  files over that of a film that was added, removed and added again by hosts that never had the first, if they have restarted.
- **See also** C72, which covers a host that moves without its `hosts` file.
- **Failed attempts:** C52's fix covered case 2, but deleted a kept film (C59).
- **What remains,** each with its expected failure:
  - Case 2, if etcd's entry is itself a copy or 0.3.0 has changed the joining host's (`RestoredFilmThatAnotherFleetAddedAgainUndoesNoCommand`).
    With the fleets' roles exchanged, the entries are the same (C59, C60). An id has one source, so the later film stays.
  - Case 3 (`RestartedHostWritesItsRemovalOverAFilmOfAnotherOrigin`). Its disks and etcd are those of C52, where the film must stay.
  - The title and the choice of files in case 4 (`CommandsOfARemovedFilmDoNotApplyIfItsHostReturnsBeforeTheRemoval`). Until the
    removal returns, the state is that of C51.
