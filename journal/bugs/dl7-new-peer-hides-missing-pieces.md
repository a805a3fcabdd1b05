# DL7: a new peer hides that no peer has a segment's pieces

- **Found by** a tester (a model).
- **Symptom:** A viewer got `hold_timeout` without end instead of `swarm_unavailable`.
- **Cause:** Any peer with up to 32 pieces that the host lacked counted as a super-seeder, which suspends the check.
- **Fix:** Only a peer that unchokes the host, and offers a piece that no other has, suspends it. Offers precede the prefetch
  plan, so those of an ordinary peer soon run out.
- **A failed attempt** left out only choking peers, as the report suggested. The script's peer did unchoke the host, and its
  pieces came after the whole prefetch plan.
- **Test:** `test_peer_with_few_pieces_does_not_hide_that_others_are_missing`.
- **Cost:** While a real super-seeder chokes the host, viewers of its hidden pieces get the retryable `swarm_unavailable`.
