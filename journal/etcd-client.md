# What the hosts assume about etcd

**Problem.** A reading of etcd's source found four assumptions that are false. None had shown in a test, because the tests have a few
hosts and Debian's etcd 3.4.

## Logins

A login is a bcrypt check of about 70 ms and a Raft write, and etcd finishes the check for a client that has left. Any failed request
discarded the token, and a login had the request timeout of 2.5 s. After an outage 3,000 hosts would need 200 CPU-seconds of logins,
time out, and send them again.

| Option | Verdict |
|---|---|
| Keep the token until it is refused | Chosen. An outage then costs no login, unless a member has forgotten its simple tokens. |
| Double the login's timeout after each failure | No. etcd runs all checks at once, so each abandoned wave adds 200 CPU-seconds that delay the next. |
| Never abandon a login; one at a time per endpoint; backoff after a refusal | Chosen. Requests still fail over after 2.5 s, so a paused member costs no more than before. |
| A client certificate's common name in place of a login | The JSON gateway refuses it. |

**The trap in keeping a token.** A simple token ends in a Raft index, and etcd waits for that index before it judges the token
(`isValidSimpleToken`). After a restore the index is lower, so every request with the old token hangs and none is refused. Discarding the
token on any timeout would bring the storm back. After a timeout the host reads without the token, with it, and without it again, and
discards it only if just the middle read hangs.

## Sharing tokens

A restarted etcd forgets its simple tokens, so keeping them did not prevent 3,000 logins. All hosts have one user, so a few issuers now log in
for the others. A request has a digest of the credentials, so a host with a wrong password gets no token. With 3,000 clients, a restart cost
40 and 17 logins, and the fleet was back after 14 and 11 s.

**The third outage of that run never ended.** Other tests had taken etcd's cores, and after four minutes no client was connected.

| What kept etcd overloaded | Change |
|---|---|
| Each timeout started a check of the token: three more linearizable reads, which under load also blamed valid tokens | Serializable reads, a backoff, and control reads that must take under a second |
| A host whose issuers timed out logged in itself: 1,940 logins | It does so with a probability of 16 divided by the fleet's size |
| An issuer validated its token for each request | Concurrent requests share one read |
| Each host retried within a second | Up to 3 s in a large fleet |
| The check of the key and the alarm was 40% of the steady requests | At most 100 checks a second in the fleet: from 0.7 to 0.8 cores to 0.6 |

With one core, etcd then recovered in 37 and 12 s. With half a core, tried after the first, second and last change, even the start failed: a request
costs 0.67 ms, and the leases alone need 1,000 a second.

## The status call

3.5.28 to 3.5.31 and 3.6.0 to 3.6.11 give `maintenance/status` to the root role only, so a full etcd looked healthy. `/health` needs no
login and names the alarm from 3.5 on, but not in 3.4. A write whose comparison fails would work everywhere, but costs 375 Raft entries a
second at 3,000 hosts. So a host uses `/health` once its status call has been refused. No binary of those releases was available: the test
replays their replies, taken from the source of 3.5.29.

## A restore that raises the revision

With `--bump-revision --mark-compacted`, a restore looks like a compaction. The relay loaded the topic again, but its followers resumed
from their revisions and never saw the reverted entries.

| Option | Verdict |
|---|---|
| Reset every follower after a compaction | No: 3,000 hosts would each load the catalogue after an ordinary restart of etcd. |
| The cluster id or the Raft term | A restore with the same options gives the same id, and often the same term. |
| The relay compares the loaded revisions with its previous ones, and replaces the epoch if one fell | Chosen. Exact, but lost when the relay restarts. |
| The cursor names the follower's latest write, which the relay must have | Chosen too. It survives restarts, and also finds a plain restore after which all hosts start anew. It misses a restore if that very key has been written again. |

## The summary of a topic

etcd applies `min_mod_revision` after it has loaded every value of the range, so each relay's check of its watch read the whole
catalogue every 1 to 3 s. Now each write also writes the key `last-write/<directory>` in its transaction, and the check reads that key and
a count, which needs only etcd's index in memory. A progress notification would need no extra key, but the gateway cannot send a
request on an open watch over HTTP/1.1. What is given up: if a watch is silent, an overwrite by `etcdctl` or by a host of the previous
release is noticed only at the topic's next write.
