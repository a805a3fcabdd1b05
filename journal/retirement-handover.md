# One judge of whether a host can be switched off

## The problem

`retire` added up three counts, from the library, the segments and the members. Each decided for itself what a copy is, and
testers found ten ways in which the sum was 0 too early or never: torrents and posters had no count, a listed chunk counted
unread, a refusal counted as a copy, a lost host did not count, and a copy without an owner was awaited for ever.

## The design

- `DataKind` lists what a data directory can hold. `Handover::count_uncopied_data()` has a `switch` over it, so a new kind does
  not compile without a rule. A retirement logs a top-level entry that the table lacks, and a system test fails on that line.
- `HandoverTracker` holds the rule for copies, torrents and posters: a holder confirms the item, and then says itself that it is not
  draining. If it retires later, the item is part of its own retirement. The confirmation ends when the holder restarts or leaves.
- A pass has a time budget and remembers its confirmations, so a poll of a large host neither times out nor starts over.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who moves the trash | The receiver pulls it, into free space that no repair has claimed | A reservation and a push, as for kept films: a film has one reservation, which ends with its record, and the sender's death would leak it |
| How many copies of the trash | As many as a kept film, but one suffices if no other host has room | Always all: removed films would then block a retirement that has room for every kept one |
| When a segment is handed over | Once each replica host has confirmed it | While each has it: with full caches that never ends, since each offer evicts an earlier one |
| When a retiring host stops counting | At once, except that one copy suffices only after it has left | When it leaves: a fleet that shrinks below ten hosts would first fill up with third copies |
| Finding the trash after growth | Ask every host | Move it to the film's first hosts: `undelete` would fail until it has moved |

None of the rejected options was built.

## Result

One run on four shared cores: 30 real hosts with 60 uploads of 1 MB, of which 10 were removed, and 30 replaced posters. Fifteen hosts retired at
once under three viewers, which left the other libraries 80% full, and each disk was deleted as its `retire` ended. The retirements took 6 to 15 s. Every film had
three copies, all removed films were undeleted, and no poster, position or viewer's request (of 46) was lost. The films were small, so this says nothing about the time for a real library.
