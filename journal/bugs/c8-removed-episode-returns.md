# C8: removed episode returns

- **Found by** the connectors tester (a model).
- **Symptom:** A restart brought a removed episode back.
- **Cause:** Each indexing attempt added the episodes.
- **Fix:** The metainfo is stored at once, and a removal after the request wins.
- **Test:** `entry_order_test.cpp`.
- **Cost:** One more write per magnet link.
