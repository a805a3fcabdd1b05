# LM2: a healthy distant site marks itself slow

- **Found by** a tester, which is a model.
- **Symptom:** With sites 30 ms apart, one restart made all four hosts of a site report a slow network, for good.
- **Cause:** With under three peers in its site, a host compared its round trip to another site with a peer's round trip within that site.
- **Fix:** Two peers in the site suffice. A peer in another site counts with at least the lowest round trip that this host has measured to that site.
- **Test:** `DistanceOfASmallSiteIsNoSlowness` in `tests/unit/cluster/membership/slow_host_test.cpp`.
- **Cost:** In a site of one or two hosts, a network is slow only from five round trips between sites.
