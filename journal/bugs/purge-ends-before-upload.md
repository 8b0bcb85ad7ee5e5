# A purge ended before its range was uploaded

**Found by** a model-run check of [the record of deleted spans](failed-upload-omits-range-deletion.md), on real processes.

**Symptom.** Uploads failed for five GC epochs. `recover range` from a node that had missed a range deletion brought its keys back, although the point followed it.

**Cause.** A purge ended once no object held its bytes. Later cycles then neither uploaded the range nor recorded its deleted spans.

**Fix.** A leader whose upload has not committed proposes the cycle's entry without `PurgedEpoch`. That alone kept the purges for ever if each upload took over 3.75 s, so the collector also ends them after an upload that it has awaited.

**Cost.** While its uploads fail, a range can gain one purge per cycle, and each cycle waits 2 minutes for it. A slow upload adds one log entry per cycle.

**Test.** `TestPurgeLastsUntilItsRangeIsUploaded` and `TestPurgeEndsDespiteSlowUploads` in internal/operations/recovery.
