# D102: `status --forget` accepts any name

- **Found by** a tester (a model), as a lead.
- **Symptom:** A mistyped name gave no error, and in a fleet was written to etcd as a retired host.
- **Cause:** Only a registered host was refused.
- **Fix:** A name that this host knows neither as lost nor as retired, and that no other host reports as lost, changes
  nothing. The reply has `is_known` set to false, and the command exits with 5. A repeated command still succeeds. A
  host that has yet to read etcd's roster accepts any name, because it cannot tell.
- **Failed attempt:** A 404 broke the API's conformance test, because 0.3.0 answers 200.
- **Test:** `test_forgetting_an_unknown_host_fails_and_a_forgotten_one_succeeds`.
- **Cost:** One more member in the reply.
