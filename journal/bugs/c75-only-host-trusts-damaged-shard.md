# C75: the only host of a fleet trusts a damaged shard

- **Found by** the operations tester (a model).
- **Symptom:** It started while etcd was down, admitted a revoked member, and exported three of four films with exit code 0.
- **Cause:** A fleet of one was current at once, although its damaged shards had been read as empty.
- **Fix:** As in R44, the host then waits for etcd. Its `hosts` file records that, because the shard is soon rewritten.
- **Failed attempt:** Without that record, a second restart admitted the member.
- **Test:** `RevocationFaultTest.OnlyHostWithADamagedShardWaitsForEtcdAlsoAfterAnotherRestart`.
- **Cost:** That host refuses viewers until etcd returns.
