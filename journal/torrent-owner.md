# One owner for each torrent

## The problem

Owners were ranked by film id, so the ten episodes of a pack had up to six owners, each with its own session in one swarm. With
seeders at 2.5 times the bitrate, the only viewer stalled for 17 to 19 s of 30. Behind one address, 2 or 3 of 10 episodes were
indexed after 75 s, because libtorrent keeps one connection for each address.

## Options

| Option | Verdict |
|---|---|
| Tell other hosts to pause while an episode is watched | Not built. Their idle connections would still lock the viewer's host out behind one address |
| A downloader role beside the owner | Not built. Every demand and read of a seek would cross one more host |
| Rank by torrent only until a film is kept | Not built. It would spread a kept pack's planning, but each finished download would be a handover, and a repair from the swarm would have several downloaders again |
| Rank owners by the info hash in the film's id | Chosen. Files of one torrent on one host already shared their connections and scheduler |

One owner is not enough. The plans of eight unwatched episodes had the same order as the watched one's, so its likely seek targets
would get a ninth of the spare throughput. Unwatched films now come last.

Copies, torrents and posters are still placed by film id, so no stored data moves, and a pack's bytes stay spread over the fleet.

## Rolling upgrades

Hosts that disagree on an owner hand a film back and forth. New hosts register with `fleet_version` 2, and rank by film id while any
registered host has a lower one. A new member of the registration would not do, because a relay of 0.4.0 drops members that it does
not know. `current_fleet_version` stays 1, since its users ask whether a host can read the shared state.

Three hosts of 0.4.0 that were fetching six episodes were upgraded one by one. All named the same owners at each step, nine opens
took at most 2.1 s, and after the last step one host downloaded (one run).

## Results

With the trigger above, the viewer stalls for 0 s and three seeks take 0.6 to 1.8 s, also behind one address (one run each).

Six hosts, five libtorrent seeders at twice the bitrate, pieces of 128 KiB, and an exact seek 0.5 to 2.5 s after the previous one has
ended. Three seeds of 100 seeks each, with both variants running at once on three busy cores; times in seconds:

| Added | Seeks | p50 | p90 | p99 | Longest | Stalls in all |
|---|---|---|---|---|---|---|
| Only the episode | 300 | 1.87 | 2.58 | 3.11 | 3.37 | 90 |
| The whole pack | 300 | 1.90 | 2.57 | 2.94 | 3.08 | 92 |

## Cost

One host plans all viewers of a pack, and indexes, checks and repairs all of its episodes, within its own
`source.bytes_per_second`. Encoders and holders are still spread over the fleet. The owner's load under a popular pack was not measured.
