# A command after a cycle's entry left the point without deleted spans

**Found by** a model-run check of [the record of deleted spans](failed-upload-omits-range-deletion.md), on real processes.

**Symptom.** Uploads failed, and clients deleted an unrelated prefix during the cycle. `recover range` from a node that had missed a range deletion brought its keys back, although the point followed it.

**Cause.** The leader acquired its view after the cycle's entry, and recorded nothing if the state had changed meanwhile.

**Fix.** `CommitWithView` acquires the view while the entry is applied. A retry was rejected, since a stream of deletions defeats it.

**Test.** `TestRangeDeletionAfterEntryOfCycleKeepsDeletedSpansInPoint` in internal/operations/recovery.
