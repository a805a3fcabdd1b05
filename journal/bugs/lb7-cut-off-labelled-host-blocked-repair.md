# LB7: a labelled host that was cut off blocked repair

- **Found by** a tester, which is a model, on 0.4.0.
- **Symptom:** the films of a host that reached only etcd kept one reachable copy, and uploads failed.
- **Cause:** any silent labelled host was awaited, without a timeout or the floor of two copies.
- **Fix:** after 30 s it is awaited only if no host of its site answers, and down to two copies. An owner that misses most of the first 16 hosts still copies nothing. A first attempt counted the 30 s from the start of the silence, and so copied films while the hosts of a returning site answered one by one.
- **Tests:** `SiteLibraryTest.TheCopiesOfASingleHostThatIsCutOffButRegisteredAreReplaced`.
- **Cost:** a survey asks 16 hosts while one is silent.
