# Sites and racks

## The problem

Placement was a plain rendezvous hash. With three sites, that puts all three copies of 1/27 of the films in the site that fails, both
replicas of 1/9 of the segments, and a majority of the hosts of 7/27 of the viewings. When the site's leases expired, the others would
also copy a third of all data, and copy it back on its return.

## The order

Requirements: a fleet without labels must place as before, labelling must move little, every host must compute the order from the
registrations alone, and a longer ranking must extend a shorter one, because the library falls back to later hosts when a disk is full.

The chosen order keeps the flat rendezvous scores, weights them by quota, and takes next the best host of the least used site and rack.
CRUSH descends a hierarchy instead: it draws a site, then a rack, then a host. Garage solves a flow problem once for each change, and
stores the table.

3,000 hosts in racks of 40, three copies of 100,000 keys, so 100 copies a host and a deviation of 0.100 from chance alone. Ours is
`build/bench/placement-benchmark`. CRUSH is `crushtool --test` 16.2.15 with straw2 buckets and `chooseleaf firstn 0 type site`; its time includes
printing each mapping. One run each, on a busy machine, in CPU time.

| | Playhead | CRUSH |
|---|---|---|
| Equal sites: deviation; fullest host over its share | 0.101; 1.39 | 0.100; 1.41 |
| A quarter of the disks four times as large | 0.120; 1.57 | 0.119; 1.45 |
| Sites of 1,500, 1,000 and 500 hosts | 0.482; 2.44 | 0.482; 2.51 |
| New copies per key when 30 hosts of one rack leave (least 0.030) | 0.030 | 0.077 |
| The same when a flat fleet is labelled at once (least 0.889) | 0.891 | 2.971 (10,000 keys) |
| CPU time per key, with labels; without | 11 µs; 6 µs | 11 µs; 304 µs |

Balance is the same. CRUSH moves more because a change of a rack's weight also moves keys between the other racks, and because a new hierarchy draws everything anew.

Garage was not run, because it cannot hold this fleet: its source has 256 partitions and a one-byte node index, so at most 256
nodes. With 768 copies of partitions, 2,232 of 3,000 hosts would be empty anyway. Its table needs a versioned layout that an operator
applies, while our hosts must keep placing when etcd is down.

With as many sites as copies, no order can balance unequal sites: each holds one copy of everything. CRUSH overloads the small site, and so do we until
its disks are full; the library then falls back to another site, and `status` stops promising that every film survives a site.

### Wrong first versions

- **Applying each label as it arrives.** A copy then moves to an unlabelled host that is later labelled with the same site, and moves again. Hosts
  of the previous release also ignore labels. So labels apply late. With a threshold of 90%, labelling site by site, with the repair complete after every 30 hosts,
  made 1.378 new copies per key; with 98% it makes 0.973. Requiring all would let one new host without a label undo the spread.
- **Treating every label as a domain.** The first host of a second site, or one with a typo, got a replica of every shard: 6,000 of 6,000 keys in the test.
  A domain under a tenth of its largest sibling is now distinct for only a share of the keys. The first fix merged the site but not its rack, which was then promoted
  instead, with the same 6,000.
- **One order for work and data.** The owner would follow disk sizes, and hosts that disagree about labels would disagree about owners. Work keeps the plain order.

Ownership used to sort all hosts for each film whose first host had another profile or was sick. It now filters while it ranks.

## A silent site

| Option | Verdict |
|---|---|
| Repair at once, paced | A third of all data is copied, the other sites fill by half, and the return deletes it again |
| Pause all repair while a site is silent | Other hosts' losses go unrepaired, and the first hosts to return become the targets for the whole site |
| **Keep the lost hosts in the order** | Nothing moves in either direction, and other losses are repaired. Ceph's `mon_osd_down_out_subtree_limit` has the same purpose |

In virtual time, with 12 hosts: no segment and no chunk is copied during an outage of ten minutes, and the return, one host a minute, copies only what is new.
The tests found two faults in the first version:

- A returning host knew the rest of its site only from its snapshot, took those hosts for retired, and as an owner copied their films to itself: 6 copies
  instead of 1. Such hosts are now held once the roster confirms their loss.
- Across a partition, each side had "enough" copies, and so went on to rebalance towards its own first hosts: 12 copies of 12 films. A film with an awaited copy no longer moves.

A simulated outage of 24 hosts found a third: 16 of 65 films began a replacement copy before the leases had expired. The simulator's films are stored only in part, and the rule
for silent hosts covered only films that had been whole. It now covers every film with a reservation.

## Segments between sites

| Option | Copies on disk | Crossings of a segment |
|---|---|---|
| Two replicas, fetched directly | 2 | One for every edge of the third site, each time its memory cache has lost the segment |
| A replica in each site | 3 | 2, even if nobody watches it there. A third less fits into the cache, so more waits are cold |
| **Two replicas, and a gateway that keeps what its site fetches** | 2, or 3 if it is watched there | One for each site that has a replica or a viewer |

The price is a round trip between sites for the first viewer of a saved segment in the third site. The second option would save that, and was not built.

A new segment is wanted by its replica host and by that site's viewers at the same moment, so the copy and the fetch share one transfer (`SiteImports`).

The generation check needed no change. Its read needs the faster of two sites, and runs beside the fetch. Only the second read, after a hold, is in series.

## A crash on the way

In the first run of 99 hosts on one machine, two hosts died with a segmentation fault in the swarm's thread. The kernel's log gave the address, in `HttpFetcher::fetch`, and
the instruction, a read of a port through a null pointer: the list of endpoints was empty. The resolver filtered the addresses, and if none was left asked the
filter again, expecting it to throw the reason. But the filter's verdict on a local port depends on which sockets are open at that moment. The resolver now
returns the endpoint that has passed. No test reproduces the race.

## Runs on one machine

With 99 hosts the simulator's relay needs more than 20,000 descriptors, so `bench/site_faults.py` splits each run into parts on loopback addresses.
[The figures](../docs/sites.md#measurements) are from 9c36779a. With 4fdf6b51 and a545056e, the cold p99 was 0.79 s with slow hosts, 0.76 s in a restart, 0.90 s in a doubling and 0.75 s in a halving; the p99 of all waits was 2.23 s after a site's loss and 0.58 s after its return, where it is now 1.07 s. Those runs had other seeds, and the difference was not examined. The earlier builds 5a4ac878 and ec7f8269 had a cold p99 of 1.63 s with slow hosts (239 waits, 23 violations),
1.53 s in a restart (311) and 2.22 s in a doubling (265). Since then first fragments are streamed, the simulator's films are really kept, the cost model has changed and the proxy needs less CPU time, and none of that was measured apart.
In a restart of 30 hosts on a busy machine, the slowest waits were starts of workers, which a scaled run makes on demand: 0.5 to 1.3 s there, and 0.2 s on an idle machine.

Three runs of 24 hosts at a load average of 200 to 300 collapsed before their faults began. The relay then had one thread, and now has one for every three hosts. The other cause
was [a storm of retries](retry-storms.md).

| Runs at the same time, on 32 cores | Idle CPU | Result |
|---|---|---|
| Outage and slow hosts, 99 hosts each | About 25% | Completed |
| Restart of 99 and doubling to 198 | None from 90 to 150 s | The restart's cold p99 was 2.52 s (283), and warm waits rose with it |
| Restart of 115 and outage of 99 | 2 to 27% | Completed |
| Slow hosts among 130 and outage of 99 | None | Both collapsed within 30 s, before their faults, and did not recover in 200 s |

So one machine carries about 200 such hosts. The last pair ran after the storm's fixes: a fleet recovers once it has CPU time again, but while it lacks that it serves almost
nothing, because every open outlasts the simulated player's timeout of 1 s. Hosts now [shed that load](load-shedding.md).

### Doubling

In the run of a545056e, six waits lasted from 156 s or later to the end. In the three longest, a job had begun at once and never ended. The history was not kept, and two smaller runs
overloaded their cores, so the cause comes from reading the code. A failed read makes a chunk unreadable for the owner until the film's next check, and so does a survey that misses the holders. While a film's copies move, its checks end
unsettled, and their interval doubles up to 10 minutes. The last host had joined at 140 s, so no change of membership brought a check forward. The first failed read, and an open film that is not readable, now reset that backoff.
A test in virtual time failed without this.

**That was a real bug, but not this one's cause.** The cold p99 of that run was 40.6 s, with one `starved` violation. With the fix (4fdf6b51), three waits for two films were still unserved, after 65, 44 and 11 s, all refused as
`swarm_unavailable`. One film had a new owner at 82 s and another at 88 s, both hosts that had just joined. They logged `swarm_unavailable` 7 s later, so both had joined the swarm of a kept film, and the last was still refusing at 223 s.
From 76 s on, no host logged `source_at_risk` for it. Two guesses were that the survey of the first 16 hosts misses the old holders, or that only the `LibrarySource` lacks them.

The first is too rare: all three holders drop out of the first 16 for about one film in 30,000. The missing `source_at_risk` says that the library's view was right, so the source did not use it, and only a
source without metainfo does that. A doubling of 48 hosts, with the logs kept, showed how it gets there. Three of the 48 new hosts joined a swarm. One did so 85 ms after it had registered, when it knew 16 of 53 hosts.

1. A host registers before it reads the list of hosts, because a cold start needs registered relays. Other hosts hand it films from that moment on.
2. It looks for the torrent on the hosts that it knows, finds none, and gets the magnet link from etcd. It misses the film's index in the same way, and begins to index it again.
3. Only a change of the film's record reloaded the torrent. So the source stayed in the dead swarm for as long as the film was watched.

The logs do not show step 2 directly; a test in virtual time shows each of 1 and 3.

| Option | Verdict |
|---|---|
| Read the list before registering | At a cold start nobody is registered, so every host would read all of etcd |
| Copy the list from a relay first | Doubles the relays' work at a cold start |
| Refuse films until the list is read | Edges already route to the new host, and would retry with a backoff. It covers neither indexing nor remux jobs |
| **Hold the calls of the library, the owner and the jobs until the list is read** (`GatedRpc`) | They wait 0.1 s, or 1.1 s on an overloaded machine. A host with a snapshot holds nothing |
| **Reload the torrent of a source that has only a magnet link** | Needed as well: a partition gives the same fallback |

With both changes, none of 99 new hosts joined a swarm in one run, nor any of 33 in another. Both resets of the backoff stay. Each has a test that fails without it.

### Moves after a site's return

Six outages had 25 `placement_changed` violations: none in seeds 4801 and 4802, 12 in the next two and 13 in the last two. The two that were printed are moves at 157.1 s, on two owners, off two hosts that were "unreachable".

The delay of 7 s is etcd's request timeout, which pointed away from the failure detector. The simulator pauses the site's member of etcd too. If that is the leader, it resumes believing so, finds every lease expired, and asks the new leader
to revoke them. With etcd 3.4.23 alone, three members and 99 leases that were renewed throughout, a leader that had been paused for 18 s revoked all 99 within a second of resuming, in one of three rounds.
Each host registers again at once, but in between the others had dropped it.

| Option | Verdict |
|---|---|
| Require a later etcd | Debian ships this one |
| Keep a departed host while it answers pings | A host pings only a few others, so the views, and with them the owners, would differ |
| Wait a second lease before any removal | A silent site would stay registered for 18 s, and each host pays a second to discover each dead one |
| Trust the host's own lease as the sign | etcd revokes 500 at a time, so most of 3,000 hosts would keep theirs |
| **A grace period of 1 s, plus the relays' delay; a host that registers again within it postpones all removals by a lease** | A real loss counts 1 s later, or 2.2 s among 3,000 hosts. No removal is postponed by more than one lease |

Two outages of 33 hosts on a saturated machine both had such revocations, and hosts were still dropped: registering again took seconds, and one host that recorded a loss in the roster made all others follow.
So the return of a silent site now postpones removals too, and the roster does not override a postponement.

Six outages of 99 hosts then had no violation. But etcd logged no failed revocation in any of them, as it had in those two, so they may not have had the fault. Only the tests in virtual time show that the last change works.

### Stock players

On 1,000 hosts, 495 waits took over 4 s, and most of them 10 to 11 s, in the first 15 s of the outage. Of 24 that were sampled, 23 were in `source`. A stock player sends its request to its silent host and waits for its own timeout, which is 10 s in the simulator;
no other host knows of that request. Three hosts and one viewer show the same 10.3 s. If the link has a lower variant, the player takes the silence for a slow link, and asks the next host for an unsaved transcode.

### Unserved waits in `short-loss`

That workload kills 25 of 250 hosts without labels, and the swarms of its 619 kept films are dead. All three holders are among the 25 for 0.55 films a run, so about 42% of the runs lose a film. That would explain two to four unserved waits,
but it is a calculation: the run was not repeated.

### Halving

Stopping half of 60 hosts with SIGTERM, one every 3 s, left a kept film unavailable for the rest of the run. Its three holders had gone within a minute, and a copy takes 150 s
at the repair rate. `sites-halving` now retires each host first, as the manual says; `sites-shutdown` is the earlier workload.

That run also had warm waits of 2 s. Half of all viewings lose their majority, and a player learned that only from 2 s of failures.

| Option | Verdict |
|---|---|
| Close such a viewing at its next statement | The waits vanished, but the audit failed: playback must get only retryable refusals |
| Refuse its statements as retryable | The player still fails for seconds, and sooner than it has to |
| **Accept the statement, and add `should_reopen` to the reply** | The shipped and the simulated player reopen at once. Other clients behave as before |
