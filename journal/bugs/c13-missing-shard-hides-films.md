# C13: missing shard hides films

- **Found by** the operations tester (a model).
- **Symptom:** The list lacked films.
- **Cause:** A missing shard counted as empty.
- **Fix:** The cursor lists its shards.
- **Test:** `entry_order_test.cpp`.
- **Cost:** A new member of the cursor.
