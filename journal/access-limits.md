# Access that outlasts its end

These were examined again, and stay open. [Postdated tokens](postdated-tokens.md) has KN6 and KN53.

| Bug | Options | Why it stays |
|---|---|---|
| KN4: a revocation that was answered with 202 is lost if every host that saved it loses its disk before etcd returns | Answer 503 instead | A 202 (exit code 3) already says that it is not confirmed. Every reachable disk has it, so there is nowhere else to write |
| KN4: it does not bind the other side of a partition | Refuse viewers on each side that lacks etcd and most hosts | No message crosses, so that side must refuse everybody or nobody. Playback on both sides is promised |
| KN7: inside `swarm.allowed_networks`, a torrent can reach a forwarder to etcd | Refuse every unknown address | That abolishes the setting; see [R13](bugs/r13-swarm-reaches-etcd-and-api.md). The set-up guide now gives etcd authentication, and sets no allowed network |
| KN30: devices work for 30 days after the last token, and links for a day | Shorter defaults | A site with tokens of an hour would stop its members' TVs every hour. A revocation ends both within 5 s |
| KN30: a link shows its member's name | Encrypt that claim | Hosts of 0.4.0 read it to record progress, so it needs a release that reads both forms before one that writes the new form |
| KN53: a fleet whose clocks were behind ends a valid token | Void the token's stored use when the clock steps forward | A clock that steps ahead by mistake would then admit a revoked member, which is worse than asking for another token |
| KN63: a viewing's close is lost if two of its hosts crash within a second | Sync before the reply | Not tried. The file has 20,000 keys and is written whole, so it needs an append-only form first. Revocations do not depend on it |
| KN63: a stock player plays on after a revocation | None | It plays bytes that it already has |
