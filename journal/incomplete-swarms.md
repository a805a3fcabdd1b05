# Refusals in a swarm without a complete copy

**Problem.** A swarm had one state for the whole file. While one viewer received bytes, another whose pieces no peer had got
`hold_timeout` and no explanation. While only the second waited, the state was `dead`, and a new viewer of the available part was refused.

| Option | Verdict |
|---|---|
| Use the supply fraction that the planner has | It counts only peers whose rate is measured, so a piece that a choking peer has would look absent. |
| Refuse at once if no peer announces a piece | Peers connect over the first seconds, so nearly every cold start would be refused. |
| Refuse a segment whose piece has been needed and unannounced for 6 s | Chosen: the timeout of the swarm's state, for each piece. |

A swarm that is `dead` only for lack of the needed pieces refuses just the segments that it lacks, and its timeout starts again when a piece
that it has is needed. A super-seed hides its pieces, so nothing counts as unannounced beside one.
