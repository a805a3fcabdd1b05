# S51: one bad piece bans the only seed

- **Found by** the client tester (a model).
- **Symptom:** One flipped bit, or an edited subtitle file, made the host ban a film's only web seed. The intact video stopped playing.
- **Cause:** The sole sender of a failed piece or block was banned at once, whether or not anything could replace it.
- **Fix:** If no other seed is connected, the peer is excluded only from that piece, for 1 s doubling to 64 s. It is banned once
  other peers supply those bytes, or at its third failure if none of its bytes has ever passed.
- **Tests:** `test_one_damaged_piece_of_the_only_source_costs_only_that_piece`, and two of `PieceAssembler`.
- **Cost:** A damaged piece is fetched again every 64 s. A lone seed that corrects its own bytes is not banned, although it once sent
  different ones. No unverified byte is served in either case.
- **Follow-up:** A tester (a model) showed that a mirror which never replies counted as another seed. Now only one whose bytes have passed does.
- **Second follow-up:** A seed that had corrected its bytes was never banned. It now is, once another seed's bytes have passed
  (`BansASeedThatHasCorrectedItselfOnceAnotherSeedWorks`). While it is alone, a ban would stop the film, so that departure from the
  documented rule stays, and `test_only_seed_that_corrects_its_wrong_bytes_is_banned` is expected to fail.
