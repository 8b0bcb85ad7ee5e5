# An open import affected the other keys of its range

Found by a model-run test, on real processes.

**Symptom.** With an import open under `a/`, no key under `b/` expired, and range deletions there failed after 1,118.

**Cause.** Expiry, the pruning of range deletions and two triggers of compaction asked whether the range had any hold.

**Fix.** Each now leaves out only the held spans. Treating a hold as one more table was a wrong guess: pruning keeps every deletion after the oldest that any table needs, so one deletion under the import would keep all later ones.
Deletions under an import, which nothing can prune, may take only half of a node's budget and three quarters of a range's limit.

**Test.** `TestOpenImportLetsOtherKeysExpire`, `TestOpenImportKeepsOnlyItsOwnRangeDeletions`, `TestRangeDeletionsUnderImportLeaveRoomForOthers` and `TestOnlyTombstonesOutsideImportsAreRemoved` in internal/tiering.

**Cost.** The pruning needs cluster version 5. Range deletions under an import reach their limit sooner.
