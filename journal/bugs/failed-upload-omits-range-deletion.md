# A point lacked a range deletion if its cycle's upload failed

Known issues `FailedUploadOmitsRangeDeletion` and `RewrittenKeyOmitsRangeDeletion`, left by [an earlier fix](pruned-range-deletion-is-lost.md), whose own tests found it.

**Symptom.** `recover range` from a replica that had missed a range deletion brought its hot keys back, although a point followed the deletion.

**Cause.** The replicated state keeps no exact record of a deletion of only hot data. The purges are joined and widened, so hiding their spans would lose values.

**First fix.** The leader's hot tier is such a record. After a failed upload, it scans the purged spans, and the point lists the gaps between the writes that await an upload. There the manifest is exact, so a survivor with a lower GC epoch adds no write. No replicated state changes.

**What that left.**

- The scan stops after 16 KiB of keys. An exact record needs either all those keys, which is the upload that has failed, or all deletions, whose budget [refused them in an outage](pruned-range-deletion-is-lost.md).
- A key that is put again after the deletion lies in no gap, so the survivor's older value returns (`TestKnownIssueRewrittenKeyOmitsRangeDeletion`). The leader cannot tell it from an overwritten key in a widened purge, whose older value must stay.
- With a damaged table in the point, the survivor's hot copies are needed, so the gaps hide nothing.
- No gaps are recorded if the range applies another command between the cycle's entry and the scan. This was [fixed later](later-command-discards-deleted-spans.md).

**Second fix.** No bounded record is exact, so the operator decides. `gc run` fails while a deletion is not uploaded. `recover range` stops before any change if an older survivor supplies a value in a marked span, until `--uncertain-keys keep` or `drop`.

- The plan was a new field for the marks. The point already holds the range's purges, which last until an upload succeeds, so they are the marks. That also covers the points of release 0.3, and a deletion between a cycle's upload and its entry.
- A survivor that has applied the epoch of a purge has all its deletions. One that only has the same purge may have missed a repetition, so it stops too.
- `drop` omits puts and keeps tombstones. Hiding all writes of a widened purge would revive cold values.
- With a damaged table in the point, the survivor's own cold tables can hold deleted keys too, so `drop` takes those spans from the point.
- Removing the gaps was considered and rejected. They avoid the question when nothing was written after the deletion. In a widened purge they make `keep` exact, where both choices would otherwise be wrong.

**A range that does not answer** keeps its previous manifest, whose purges are too old.

| Option | Verdict |
|---|---|
| Add the replicas' purges to the old manifest | Needs no new format, but stops at the survivor's own deletions. |
| Ask all nodes for the deletions of their replicas, and store them in the summary | Built first, and removed. Only the request remains, so that `gc run` fails. |
| Treat the whole range as marked | Rejected first, since any cycle after the loss of a majority then makes the recovery ask, without evidence of a deletion. Chosen in the end. An entry with an older epoch than its point is the mark, so this needs no new format, and no rule for splits and merges. |

A model-run check found that the stored marks still revived keys without a stop. On real processes, all 10 deleted keys returned if the cycle reached only the replica that had missed the deletion, and also if that replica had uploaded them.
No marks existed before finalization, and `--accept-missing-objects` ignored the purges of a missing manifest. By reading, `drop` also discarded the hot copy of a missing object, which exposed an overwritten value; it now refuses.

No choice removed the uploaded keys of such a range, until [the reports were stored again](drop-revives-reported-deletion.md).

**Tests.** The `TestPointWithoutUploadHides` tests, and uncertain_keys_test.go in internal/operations/recovery.
