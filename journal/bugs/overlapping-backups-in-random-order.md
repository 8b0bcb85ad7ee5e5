# Of two overlapping backups, the expiry could delete the newer

Found by a model-run check of backups.

**Symptom.** A second `backup create` began before the first had finished. Half of the time `restore` chose the older, and `backup expire --keep 1` deleted the newer.

**Cause.** The sequence number counted only finished backups, so both got the same, and the random suffix decided.

**Fix.** The number also exceeds those of the cluster's markers. Two backups still tie if neither sees the other's marker, but then each reads its manifests after both have begun.

**Rejected.** Ordering by start time depends on the clocks of two machines.

**Cost.** One more listing. Interrupted backups leave gaps in the numbers.

**Test.** `TestLaterOfOverlappingBackupsIsTheNewest`.
