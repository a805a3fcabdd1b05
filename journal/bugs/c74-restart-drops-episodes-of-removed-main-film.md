# C74: a restart drops the episodes of a removed main film

- **Found by** the operations tester (a model). It is the remainder of C65.
- **Symptom:** Only a pack's main film was removed while its episodes were added, and the owner restarted. 10 of the other 299 existed.
- **Cause:** Only the main film's record says that episodes are pending.
- **Fix:** If the removing host has an episode of that addition, it adds the others before it removes the main film.
- **Test:** `test_other_episodes_appear_if_the_owner_crashes_after_the_removal_of_the_main_film`.
- **Cost:** That `remove` takes as long as an `add` of the pack. A removal that precedes the first episode still cancels the link.
