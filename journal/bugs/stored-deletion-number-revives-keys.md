# A hot table that release 0.5 had misnumbered kept missing range deletions

**Found by** a model-run check of [the fix for overlapping compactions](hot-compaction-across-snapshot-revives-keys.md), on planted lists.

**How it showed.** A replica opened a list in which a table's deletion number was 5 above the list's last. Its contents were right, so `verify` had nothing to report. The next range deletion missed that table, and the replica served its keys. A snapshot copied the number to a new replica.

**Cause.** The fix only prevented new such tables, and the assertions accept what an earlier release has stored.

**Fix.** A list that is opened, or arrives in a snapshot, gives such a table its last number. The table's generations become unverified, so reads take them from the bucket until a comparison has looked for the deletions that it has missed. The bug affects only uploaded tables.

**Not covered.** Once the list's last number has reached the table's, or a compaction or backfill has rewritten it, only the contents show the revived keys. `verify` finds them while another replica has the generation hot, and an eviction removes them, so the changelog has both as an upgrade step.
Distrusting every list of 0.5 would need no step, but a new stored field, and a comparison of all hot data in each upgrade.

**Tests.** `TestMisnumberedTableOfEarlierReleaseRevivesNoKey`, `TestMisnumberedTableOfSnapshotRevivesNoKey` and `TestVerifyFindsKeysThatMisnumberedTableHasRevived` in internal/replication/multiraft.
