# The journal

Each file records one design decision: the problem, the options with their numbers, and what went wrong. The figures are those of
their time; [the manual](../README.md#documentation) has the current ones. [bugs/](bugs/) has the causes of earlier bugs and the costs of their fixes.

## Stored data

- [The catalogue as one join](catalogue-join.md)
- [Checking the catalogue with seeded histories](catalogue-histories.md)
- [The source store and the trash](source-store.md)
- [Uploads and backups](uploads.md)
- [A library beside the cache](library-and-cache.md)
- [Keeping the source in the fleet](source-replicas.md)
- [Where stored data is deleted](deletions.md)
- [The disk quota](disk-quota.md)
- [Where torrents are stored](torrent-storage.md)
- [A catalogue of 10,000 films](large-catalogue.md)
- [Upgrades](upgrades.md)
- [Revocation](revocation.md)
- [What access cannot be ended](access-limits.md), and [postdated tokens](postdated-tokens.md)
- [Members' progress and devices](member-state.md)
- [Dating a position by its event](event-timestamps.md)
- [Members' state in fixed replica sets](member-replica-sets.md)
- [What a retiring host hands over](retirement-handover.md)
- [A backup as a join](backup-join.md)

## The fleet

- [Membership and the catalogue through relays](membership-and-catalogue.md)
- [What the hosts assume about etcd](etcd-client.md)
- [The control plane of 3,000 hosts and 20,000 films](control-plane-scale.md)
- [Sites and racks](failure-domains.md)
- [Slow hosts](slow-hosts.md)
- [Retry storms](retry-storms.md), and [when a transfer is hedged](hedging.md)
- [Shedding new viewers](load-shedding.md)
- [Telling a sick host from a damaged film](sick-hosts.md)
- [Segment homes](segment-homes.md)
- [The slowest waits under faults](partitions.md)
- [The fleet's health](fleet-health.md)
- [Growing the fleet](scaling.md)
- [The design target on real machines](target-runs.md)
- [Where the time goes at the design target](where-time-goes.md)
- [The fleet's limits](load-limits.md)
- [The first call to a host of another site](first-calls.md)
- [A busy link](busy-link.md)
- [Encrypting the calls between hosts](host-encryption.md)
- [One event loop, and one transport for one host or many](event-loop-and-transport.md)
- [Splitting the roles, typed calls and task supervision](roles-and-supervision.md)

## Planning and encoders

- [Runs that do not depend on the clock](run-planning.md)
- [Run states and the order of admission](run-states.md)
- [Isolated hosts, an owner alone, or pooled encoders](pooled-encoders.md)
- [Scheduling slots by least laxity](least-laxity.md)
- [What a host can encode](capacity.md)
- [Admission and turns under overload](overload.md)
- [A fair share of the encoders](fair-share.md)
- [Splitting a run over hosts](split-runs.md)
- [Preparing with one decode, and while idle](idle-preparation.md)
- [One queue for all segment jobs](job-queue.md)
- [Worker processes](worker-processes.md)
- [Encoding ahead of verification](unverified-reads.md)
- [Reproducible video and the x264 settings](x264-settings.md)
- [A sooner first fragment, whose bytes are final](first-fragment.md)
- [Sending fragments while the segment is encoded](streamed-fragments.md)
- [Where the time of a slow transcode goes](cold-wait-phases.md)
- [Calibrating the cost model](cost-model.md)
- [The tail of an ordinary evening](concurrent-waits.md)
- [Leads about waits that were no defects](planner-leads.md)

## Media

- [Indexing and seeking a container through a swarm](container-index.md)
- [What samples of a file cannot show](sampled-indexing.md)
- [Audio in the scan, and damage that reaches `source`](scanned-audio.md)
- [Cutting the timeline at keyframes, and choosing seek points](keyframe-timeline.md)
- [Checking the scan's corrections](checked-corrections.md)
- [The source rendition](source-rendition.md)
- [An independent trial of the media fixes](media-trial.md)
- [Making `source` on request](source-on-request.md)
- [HDR and surround sound without transcoding](hdr-and-surround.md)
- [Audio segments that join without a click](audio-joins.md)
- [Films that FFmpeg plays and we did not](irregular-films.md)
- [Keeping subtitles off the picture's path](optional-tracks.md)
- [The encoding of subtitles that are not Unicode](subtitle-encodings.md)
- [Burnt-in subtitles](burnt-in-subtitles.md)
- [Choosing a torrent's films](choice-of-file.md)
- [Films of several files](packed-releases.md)

## Swarms

- [One owner for each torrent](torrent-owner.md)
- [Choosing the requests to the swarm](swarm-scheduler.md)
- [Scheduling for real clients](bursty-peers.md)
- [What spare throughput fetches](prefetch-order.md)
- [Who owns a peer connection](swarm-connections.md)
- [Finding corrupt peers in a v1 piece](swarm-corrupt-peers.md)
- [What the host tells peers, and gives them](reciprocation.md)
- [Dead addresses, NAT and VPNs](dead-addresses.md)
- [Refusals in a swarm without a complete copy](incomplete-swarms.md)

## Viewers and links

- [The generation register](generation-register.md)
- [Serving saved segments](warm-path.md)
- [The proxy's CPU with many viewers](proxy-cpu.md)
- [What a premiere asks of one host](premiere-fan-out.md)
- [Slow readers](slow-readers.md)
- [Requests that fail](failed-requests.md)
- [From a click to the picture](last-mile.md)
- [The last mile's tail: the first transcoded segment, and the browser's connections](last-mile-tail.md)
- [How the player library uses hls.js](player-library.md)
- [Switching quality in the player](player-quality-switch.md)
- [Browsers on an overloaded machine](overloaded-browsers.md)
- [Rare stalls and restarts in browsers](browser-stalls.md)
- [Presses, pasted links and messages in the pages](page-input.md)
- [The page on a TV](tv-page.md)
- [Plain links](plain-links.md)
- [Adaptive links](adaptive-links.md)
- [What each player is offered](link-offers.md)
- [Returning to `source` when no encoder is free](return-to-source.md)
- [The hosts' holds and nginx's timeouts](link-timeouts.md)
- [Stock viewers in the simulator](stock-viewers.md)
- [Any host serves any link](link-failover.md)
- [Links across a profile move](link-translation.md)
- [Admitting links as new viewers](link-admission.md)
- [A link to the film's own file](original-file.md)

## Measuring and checking

- [The simulated swarm](simulated-swarm.md)
- [A benchmark against real clients](real-swarm-benchmark.md)
- [Checking a run from outside](checker.md)
- [Fault runs with the stricter checker](fault-runs.md)
- [Faults that the workload did not inject](machine-outages.md)
- [Why a scaled run has a longer tail](scaled-runs.md)
- [The independent audit](independent-review.md)
- [What the audit could not see](audit-coverage.md)
- [The audit of links, members, backups and sites](audit-of-links-and-members.md)
- [The audit of disks, streams and removals](audit-of-disks-and-streams.md)
- [Sanitizers and fuzzing](sanitizers-and-fuzzing.md)
- [Fitting CI on eight cores](ci-time.md)
- [Checking a release beyond CI](release-checks.md)
- [What the bug fixes cost together](cost-of-fixes.md), and [those after 0.4.0](cost-of-fixes-after-0.4.0.md)
- [Figures of releases 0.1.0 to 0.3.0](earlier-figures.md)
