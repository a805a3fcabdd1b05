# KN32: the set-up guide leaves etcd open

- **Found by** a review of the project's records (a model).
- **Symptom:** A fleet that followed the guide had an etcd that anybody on its network could write to, and the commands
  for authentication hung.
- **Cause:** The guide had no such step, and installed no `etcdctl`.
- **Fix:** The guide generates two passwords, enables authentication before any host starts, and gives the hosts their
  user.
- **Test:** `test_fleet_guide.py` runs the guide's commands, and checks that each etcd member refuses a request without
  a user.
- **Cost:** One more block in the guide.
- **Also:** a host accepted a plaintext connection from anybody with the secret, and answered any callee's challenge. Both now need the
  other host to be registered with a release that lacks TLS (`socket_rpc_test.cpp`: `AcceptsPlaintextOnlyFromAHostThatLacksTls`,
  `CallerAnswersNoChallengeOfAHostThatShouldHaveTls`).
