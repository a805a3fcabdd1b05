# Checking the catalogue with seeded histories

## The problem

The catalogue had 76 handwritten orders of events, each added after a bug, and the fault runs never removed or released a film.
A bounded model of the new design found no violation, but it had no crashes, no choice of files, and none of the real code.

## Options

| Option | Cost of one history | Verdict |
|---|---|---|
| The pure join and the purge rule, with a modelled transport | Not built; probably under 1 ms | It would repeat the bounded model. Only the second of the four bugs below lies in that code |
| Real `Cluster`, `Storage` and library in virtual time, on real directories | 0.1 s of CPU time in a memory file system | Chosen. The profile is flat: JSON, allocation and `epoll_wait` lead with a few percent each |

The linker redirects `generate_random_bytes` and the wall clock, so a seed replays exactly and the product needs no test seam.

## The oracle

It must not ask the code under test whether a deletion was right. It knows a pin only by the random token of its command, which an
import does not change, and it tracks in which fleets an operator may have withdrawn that token. A disk *owes* a pin once its
fleet has reported the film as kept, and owes whatever its manifest has synced. Each unlink of a chunk needs, for every owed pin, a
withdrawal that is a retention period old, or a purge or a shortage of space in the disk's own fleet; or else two other disks
with the same pins.

It makes three allowances. A report is not judged for 28 s after a disk has left, since the owner may still count it. A surplus
copy may go for 10 s after another disk has left its fleet. A confirmed removal may be lost if etcd and every disk that had saved it
have lost it. It also compares each manifest with the one that it replaces, which must have no other pin.

## Findings

| Rate | History | Cause and fix |
|---|---|---|
| 3 in 8,200 | etcd is restored, and a write reuses a revision before the relays reconnect | Other hosts never got that write. Hosts now compare their copies once a minute even while etcd answers |
| 3 in 1,600 | An operator keeps a film, and a removal that has not read that pin arrives, also from another fleet on a moved disk | A pin ended with its addition, so the confirmed `keep` was destroyed. `keep` now also adds a request. A unit test had asserted the opposite result |
| 1 in 2,400 | A host is cut off from etcd while its only peer is new | The host learnt that it was unregistered, and its last probe ended without withdrawing that vote. It never ranked itself again, so a film had no owner |
| 1 in 1,200 | A crash between a copy's directory and its first manifest, and then a purge | The empty directory had no pins, so it stayed for ever. A start now removes it |
| 2 in 24,000 | etcd is erased while a host starts, and is then restored | [Two bugs](catalogue-join.md#returning-to-a-fleet) in a change of the fleet's id |
| 2 in 100,000 | After a restore, a registration reuses a revision below the relay's cursor | The relay replaced its watch for ever, and a host stayed unknown. After two stalls at one revision it loads the topic, and replaces the epoch if that has a key that it has missed |
| 1 in 100,000 | An old disk resumes from a revision that a restored etcd has reused, and no peer has the removal | A host now joins every entry that its own relay loads. Gossip takes it from the 16 relays to the others |
| 1 in 100,000 | etcd is restored between a removal's commit and its reply | The oracle was wrong: it looked only for later losses. It now excuses this one if etcd indeed lacks the removal at the reply. Reading that code showed that a repeated `remove` returned without writing what etcd had lost, which it now does |
| 1 in 1,600, once a history could fill etcd | A purge fails on a dying disk, which is moved to a fleet whose etcd is down | The host completed the other fleet's purge. Until it has read the fleet's id, it treats every mark as another fleet's |

The second appeared only after the oracle had been strengthened to kill a mutant, after 9,000 histories had passed without it.

After all these fixes, seeds 100,000 to 199,999 passed, at 0.28 s of CPU time each on an overloaded machine. Seeds 0 to 99,999 had passed
before the last row, without the action that fills etcd.

**The excuse for a lost removal was wider than it had to be.** A kill of the confirming host sufficed, because that host saved the entry only in the
background. It now saves it before it replies, and the oracle follows the removal from disk to disk. Histories do not detect the removal of that
save, because their disks take no time; a unit test does. Seeds 300,000 to 302,999 pass with the stricter oracle.

A later run of seeds 400,000 to 435,499 on commit 2170dee1, which ended there for lack of CPU time, had **two failures in 35,500**. Both are now a test.

| Seed | History | Cause, from the log and the code |
|---|---|---|
| 424666 | Host 1 moves to another fleet, whose operator purges the film, and moves back. Host 0 loses its catalogue files and cannot read etcd | Host 0 takes its peer's fleet id and entries, and joins them into its manifest. Its trash could expire before it had read the id, so the copy went after the retention period. Nothing expires until then |
| 429209 | A host crashes during a purge, moves to another fleet, and loses its catalogue files | Once it has read the new id, its manifest still has the old fleet's `purged`, because the catalogue has no entry yet whose id would import it. The manifest is now imported by the fleet's id |

With both fixes, seeds 400,000 to 499,999 pass. They had occurred twice in 35,500, so rarer ones may remain.

## Removing a safeguard

Each row is one change to the source. The count is the number of histories up to the first failure, with every fourth seed from 200,000.

| Without | Histories | First violation |
|---|---|---|
| The retention period | 1 | An unlink |
| The rule that *every* pin must be withdrawn | 2 | An unlink |
| The rule that a surplus copy needs enough others | 3 | An unlink |
| The appended files in the source id | 3 | Wrong bytes |
| The reader's comparison of source ids | 3 | Wrong bytes |
| The sync of a pin before its copy counts | 200 | A false report of `kept` |
| The merge of manifests into the catalogue | 23 | No convergence |
| New ids at an import | 2 | A kept film is not listed |
| The restart of the trash's timer | 252 | An unlink |
| The transfer of a surplus copy's pins | 117 | An unlink |
| The join of the manifest with the catalogue's entry, in place of a copy | 6 | A manifest loses a pin |
| The weaker status of another fleet's removal | 38 | An unlink |

At first, the last three survived 1,500 histories each, for different reasons:

| Safeguard | Why its removal survived | Change |
|---|---|---|
| The pins' transfer | The oracle excused every deletion for 10 s after a move, also in the fleet that had gained the disk | Only a departure excuses; one action brings a surplus copy and fills etcd |
| The manifest's join | The catalogue nearly always gets the lost pin back before a purge | The check of each manifest |
| The weaker status | It needs a removal, a move and a shortage of space within 40 s | One action does that |

Uniform actions killed only seven of these in 600 histories each. Each history now omits about half of the actions, triples a
few and aims most commands at one film, and one action deletes a host's catalogue files.
