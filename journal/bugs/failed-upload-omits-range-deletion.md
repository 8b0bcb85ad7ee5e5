# A point lacked a range deletion if its cycle's upload failed (partly open)

Known issue `FailedUploadOmitsRangeDeletion`, left by [an earlier fix](pruned-range-deletion-is-lost.md), whose own tests found it.

**Symptom.** `recover range` from a replica that had missed a range deletion brought its hot keys back, although a point followed the deletion.

**Cause.** The replicated state keeps no exact record of a deletion of only hot data. The purges are joined and widened, so hiding their spans would lose values.

**Fix.** The leader's hot tier is such a record. After a failed upload, it scans the purged spans, and the point lists the gaps between the writes that await an upload. There the manifest is exact, so a survivor with a lower GC epoch adds no write. No replicated state changes.

**Open.**

- The scan stops after 16 KiB of keys. An exact record needs either all those keys, which is the upload that has failed, or all deletions, whose budget [refused them in an outage](pruned-range-deletion-is-lost.md).
- A key that is put again after the deletion lies in no gap, so the survivor's older value returns (`TestKnownIssueRewrittenKeyOmitsRangeDeletion`). The leader cannot tell it from an overwritten key in a widened purge, whose older value must stay.
- With a damaged table in the point, the survivor's hot copies are needed, so the gaps hide nothing.
- No gaps are recorded if the range applies another command between the cycle's entry and the scan. This was [fixed later](later-command-discards-deleted-spans.md).

**Tests.** `TestPointWithoutUploadHidesDeletedWrites`, `TestPointWithoutUploadHidesNoOtherWriteOfAPurge` and `TestPointWithoutUploadHidesNoLaterWrite` in internal/recovery. `TestKnownIssueFailedUploadOmitsRangeDeletion` now exceeds the scan's limit.
