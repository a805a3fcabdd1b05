# C61: a returning host refuses its own fleet's removal

- **Found by** the tester of C51's and C52's fixes (a model).
- **Symptom:** A host had missed a second `add` after a loss of etcd's data, or a write by 0.3.0, and then the removal. It served the
  film while etcd was down, and brought it back on all hosts if etcd lacked the entry.
- **Cause:** Both writes begin another origin, so C52's rule took the removal for another fleet's.
- **Fix:** The merge of two additions keeps the first origin. Between peers, a removal that follows a write by 0.3.0 applies if its
  revision is the later one.
- **Tests:** `SecondOriginTest.SecondAdditionContinuesUnderTheFirstOrigin` and `PeersRemovalAppliesAfterAWriteOfAnEarlierRelease`.
- **Cost:** By reading, C52's fix no longer covers a joining host's removal of a film that 0.3.0 wrote, if its etcd had the higher
  revision and a host copies it from that peer.
- **Replaced:** C64's `observed_versions` replace the comparison of revisions, and end that cost.
