# C14: local removal stays

- **Found by** the operations tester (a model).
- **Symptom:** A rejoined host exported a live film as removed.
- **Cause:** It resumed from its old cursor.
- **Fix:** A write without etcd resets the cursor.
- **Test:** `entry_order_test.cpp`.
- **Cost:** Nothing.
