# LB20: a removed film's lost copy is not replaced

- **Found by** the project's own list of limits.
- **Symptom:** After the loss of one disk, a removed film had one copy for the rest of its seven days.
- **Cause:** Only a film's owner repaired copies, and the trash has none.
- **Fix:** `TrashRepair`: a holder that finds no other copy on the film's first 16 hosts at two checks in a row offers its own, as a retiring host does. The new copy continues the old one's time.
- **Test:** `TrashTest.CopyThatIsLostWithItsDiskIsReplaced`, `CopyOfAHostThatIsAbsentForTwoChecksIsReplaced`.
- **Cost:** Usually one call for each copy in the trash and check. It restores two copies, also where a kept film has three. If the absent holder returns, or the fleet has outgrown both holders, a surplus copy stays until it expires.
