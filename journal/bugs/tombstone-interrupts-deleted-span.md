# A tombstone took its key out of the point's deleted spans

**Found by** a model-run check of [the record of deleted spans](failed-upload-omits-range-deletion.md), on real processes.

**Symptom.** Uploads failed, and a client also deleted the keys of a range deletion one by one. `recover range` from a node that had missed a range deletion brought its keys back, although the point followed it.

**Cause.** The scan counted a tombstone as a write that the manifest lacks.

**Fix.** It skips a tombstone whose key lies in no table. Skipping all was rejected: in a widened purge, that would hide the survivor's own tombstone and revive a cold value. If a table covers a range-deleted key, the manifest has the deletion's number.

**Test.** `TestPointWithoutUploadHidesWritesThatAreDeletedAgain` in internal/operations/recovery.
