# Postdated tokens

A member's revocation ends the tokens whose `iat` is not later. A site whose clock is ahead issues tokens that would outlast it.
Each host used to remember such tokens, and revoked them one by one after their member. That left a second in which another host
opened lasting links and devices (TC4), and a restart forgot them (TC1).

| Option | Why not |
|---|---|
| Save each host's list, and hold a recently revoked member's requests for 5 s | It delays every readmission, and fails while the host that saw the token is down |
| Date the revocation by the site's clock, as estimated from its tokens | Tokens of `playhead token` would be refused for as long as the site is ahead, which can be hours |
| Store the first use in the member's record | Each request of a readmitted member would need a quorum read, and records have no expiry |
| **Store the first use among the revocations** | Chosen |

The revocations are already replicated, durable, backed up, read from memory and dropped with their expiry. An entry holds by how
much the `iat` was ahead, so the map's join, a maximum, keeps the earliest use. Every host then computes the same issue time before it
opens anything, and no second revocation is needed. Hosts of 0.4.0 carry the entries, and do not read them.

It costs one write to etcd for each token that is used before its `iat`. Beyond 200,000 entries such tokens get 429, which grants nothing.

## What no rule can cover

Each pair gives the hosts the same bytes at the same times, and needs opposite answers.

| Must be refused | Must be accepted |
|---|---|
| KN6: a token that was issued before the revocation by a clock that is ahead, and is first seen after it | A token that a site issues after the revocation, to admit the member again |
| R15: a token that is over a minute ahead of right clocks | KN53: a readmitted member's token, at a fleet whose clocks are mostly over a minute behind |

The first pair is accepted, because refusing it would abolish readmission. The second is refused, and the member needs another token.
Both have expected failures in `test_revocation.py`.
