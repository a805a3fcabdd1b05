# C10: old host drops keep

- **Found by** the operations tester (a model).
- **Symptom:** A rename through a 0.2.0 host undid `keep`.
- **Cause:** That release drops unknown members.
- **Fix:** Hosts that know the previous record write the members back.
- **Test:** `entry_order_test.cpp`.
- **Cost:** One more write.
