# The rebuild of a table revived an expired key after a merge

Found by a model-run check of the core.

**Symptom.** A key expired while a damaged table above it was rebuilt, and was readable again afterwards. If the rebuild committed first, the key stayed for twice its duration.

**Cause.** A rebuild copies the hot entries from the table's oldest generation on. A table that held both sides of a merge had the lower side's number, so the copy also took the other side's older tables.
Expiries were checked only when the replica began the copy.

**Fix.** An upload gives each side its own table. A compaction that joins the sides records the oldest generation by span in `Reference.RaisedGenerations`, and the rebuild follows it.
The edit is refused at apply if an expiry has hidden a generation that it may have copied, which also covers lagging replicas and the tables of earlier releases.

**Rejected.** Taking the floor from the older tables' `NewestGeneration` would lose writes, since that number can be too high after a merge.

**Limit.** A joined table of an earlier release has no such record. Its rebuild can keep an older key too long, and is impossible once that key has expired.

**Cost.** New fields in references and in `CommitCompaction`.

**Tests.** `TestRebuildAfterMergeRevivesNoExpiredKey` in internal/tiering/retention, and `TestRebuildIsRefusedAfterExpiryOfItsGenerations` in internal/replication/rangestate.
