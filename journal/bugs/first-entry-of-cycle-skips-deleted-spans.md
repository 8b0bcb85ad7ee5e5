# A survivor with a cycle's first entry ignored the point's deleted spans

**Found by** a model-run check of [the record of deleted spans](failed-upload-omits-range-deletion.md), on real processes.

**Symptom.** Uploads took 15 s, and a node stopped during the cycle. `recover range` from a node that had missed a range deletion brought its keys back, although the point followed it.

**Cause.** Only a lower GC epoch counted as proof that no write of the survivor follows the point. Both entries of the cycle have the same epoch.

**Fix.** A lower open generation proves it too, and the cycle seals one before each entry. Using every case in which the survivor counts as older was rejected: a released object does not prove the order, and a wrong guess would hide later writes.

**Test.** `TestPointWithoutUploadHidesWritesOfSurvivorWithFirstEntryOfCycle` in internal/operations/recovery.
