# Members' state in fixed replica sets

## The problem

A shard was on the first three *reachable* hosts, and a read asked the first six. Reads and writes need not meet then, so counts of missing hosts decided whether "no copy" meant
"empty". Testers (models) broke each count: one site of three confirmed alone, a healed host read old positions, and a slow growth or three stopped hosts gave position 0 as known.

## The design

The 4,096 shards form 64 groups. Each has a replica set of up to three pairs of address and random disk id. Every call names the set, and a replica answers only in its own,
unsealed one. `GroupMove` is the only thing that changes a set. Its invariant: **when a set is published, a write quorum of it has every write that an earlier set has confirmed.** So
a replica that has missed the move is merely one that has missed some writes, and needs no state of its own.

| Question | Option | Verdict |
|---|---|---|
| Who chooses the successor? | A compare-and-swap in etcd, and replicas that seal only once | A restored etcd can split the seals, which blocks the group. It also needs a fourth topic |
| | **Single-decree Paxos among the old replicas; the accept is the seal** | About 30 lines, and etcd is not involved |
| How do hosts learn sets? | **From replies, and from one random peer every 2 s** | A stale set has no quorum, so speed does not matter for safety |
| How many groups? | 256, moved in batches | Batches complicate every step |
| | **64, each moved by itself** | 60,000 viewers give a replica 234 writes a second (calculated) |
| Who creates the first set? | **All registered hosts, unanimously** | The same rule converts the shards of 0.4.0, and re-forms a group that has lost its majority |
| What does a damaged file cost? | A vote for each shard | A third state in every handler |
| | **The host's disk id** | Its groups move in place, which compares digests |
| A host that ran alone, an old holder, a second creation | **One rule: a host sends shards of which it is no replica to the replicas, then deletes them** | |

Rejected earlier, with a counterexample each: a majority of the roster's placement (12 hosts become 24, and one shard in eight has three empty replicas), and better counts of
missing hosts (A and B confirm; a reader that suspects both asks C and D).

## What it costs

| Fleet | Before | Now |
|---|---|---|
| Two hosts, one down or restarting | One host confirmed alone | No write. Reads go on |
| Three hosts, two down | The same | Neither |
| Two sites, one down | The other carried on, and could be stale | About half of the members are unknown, until the site returns or is forgotten |
| A read | Six calls, or 48 | Three calls |
| `GET` of a film's progress, p50 and p99 | 5.6 and 14.7 ms | 5.5 and 12.1 ms |
| `PUT`, p50 and p99 | 38.9 and 81.6 ms | 50.0 and 85.3 ms |

The times are from one run of 300 alternating requests each, to two fleets of three hosts on three cores of a machine with a load of about 90. A `PUT` mostly waits for the journal's
next write, so the order of the requests may explain that difference; it was not investigated.

## The cost of a move

Each group's move first made its own calls, and each vote or copy rewrote `members/groups`, which has all 64 groups. In one `EdgeTest` of three hosts, that file was 771 of 822
durable writes, and the profile had JSON and the file system at its top.

| Version | Writes of that file | CPU time of the test, three alternating runs |
|---|---|---|
| One call and one write for each vote | 771 | 1.09, 1.14 and 1.11 s |
| **Votes for one host share a call (5 ms), changes share a write (5 ms), a repeated reservation writes nothing, and a new fleet's first sets all run at once** | 12 | 0.22, 0.18 and 0.17 s |

The four changes were measured only together. A vote is still durable before its reply. The first sets now take about five calls to each host instead of 320 (calculated), and a move about 40 ms longer.
Creating a set at its first use was rejected: it needs every host, so the first write of a group would fail whenever one is down.

## Wrong guesses

- A copy first had one timeout of five minutes. In 5 of the first 800 histories a lost request then kept a retirement from ending. It now has 15 s, and continues where it was.
- `CopyRequest` was already the name of a struct for segments. The members' tests passed, and the real program crashed in a destructor, because only it links both.

## What cannot be fixed

Each `MemberLimitTest` has a twin: another history in which the running hosts have the same disks and get the same messages, and in which today's behaviour is the promised one. No rule can
treat the two differently, so a fix would break the twin.

| Limit | Its twin | What a fix would cost |
|---|---|---|
| A's block device is rolled back while B, which has the write, is down | A and B lose power before any write, and only A returns. A and C are a majority, and must answer | Any restart during an outage is a second outage, until B returns or is forgotten |
| A new disk meets an emptied etcd while no other host is registered | The first start of a fleet | No fleet starts without a further command, which the manual of 0.4.0 does not have |
| Of two hosts, B is lost and replaced at another address, and A refuses writes until B is forgotten | B runs, cut off from A and etcd. B in turn cannot tell that from the loss of A's machine with etcd, in which it must answer reads | Stale reads at B, or no reads after the loss of that machine |

The third is a refusal and no wrong answer. The first two could be narrowed, which was not built:

- etcd could witness a counter of each disk. To be exact it would have to be written before each confirmation that lacks a replica, so writes would stop with etcd.
- A new host could wait a third of a lease for running hosts to register again. Every new fleet would refuse members for that long, and a host that fails meanwhile would block the first sets.
  A host that is alone in an emptied etcd has no films either, and it copies the sets from the first host that registers.

An old disk that was [restored from its files](bugs/rd5-old-disk-hides-a-write.md) and [an incomplete retirement](bugs/rd6-incomplete-retirement-counts-as-complete.md) were on this list, and had no such twin.

## What remains

- **`src/members/previous_release`** is the mechanism of 0.4.0, for the time of a rolling upgrade, with its faults. Delete it, `has_previous_placement` and `HostInfo::has_replica_sets` after this release.
- With one of two sites down, a device's URL needs two records, so about a quarter work. The player's record never changes, so any one replica that has it could answer.
- The time of a move, and the first sets of a fleet of thousands of hosts, are not measured.

## The histories

`MemberHistoryTest` runs real clusters in virtual time, with two groups. Viewings and links appear as what the store sees of them: writes that are dated once, delayed and retried.
`HISTORY_FIRST_SEED` and `HISTORY_COUNT` choose the seeds; the default is the first 200. A history takes 0.3 to 0.4 s of CPU time, so 20,000 would take two hours, and have not been run.

Of the first 3,000 seeds, six failed:

| Seeds | What happened | Cause |
|---|---|---|
| 922, 1931, 2688 | Reads lacked writes | A host's disk was emptied, and etcd lost its data before the host started again. That is the second limit above. The generator excluded it for a while. It has it again, and sends no load to a host only while that knows of no host with an old disk |
| 1479, 2110, 2313 | No wrong answer, but the hosts' lists of hosts still differed 2 minutes after the faults | [A relay missed a restore of etcd](bugs/rd4-relay-misses-a-restore-of-etcd.md) |

After the batched votes, 1479 and 2110 still failed, and 2313 passed by chance. With the relay's fix, all six pass, as do the first 200 and 3000 to 3599. Two of three old disks are now block devices' snapshots,
and the third is a copy of the files.

Before those changes, each safeguard was removed in turn:

| Without | Found by |
|---|---|
| The seal; the final copy; the voters' majority | Seeds 125; 171; 92 |
| The read quorum; the write quorum | Seed 0 |
| Disk ids; a new id after damage; the wait for replicas that have not caught up | Seeds 21; 189; 132 |
| Keeping an absent replica; the complete fleet for a first set | Seeds 8; 4 |
| Adopting an accepted successor | Seed 5, as a fleet that does not recover |
| Raising a `PUT`; not raising an old event | Seed 0 |
| The second site; a staying host in each quorum | None of 200 seeds; `ReplicaSetTest` |
| Promises; the check after a write; reserved copies | None of 200 seeds; `MemberReplicaTest`, which was written for that |
