# `--uncertain-keys drop` revived uploaded keys whose deletion a cycle had seen

**Symptom.** A range without a majority missed a cycle, to which one replica reported a range deletion. After that replica was lost, `recover range` brought back the uploaded keys with either choice. `recover cluster` and `recover span` did so without a stop, and printed only one time for all ranges.

**Cause.** The report only made `gc run` fail. [Marking the whole range](failed-upload-omits-range-deletion.md) had replaced the stored reports, and that mark cannot remove uploaded keys.

**Fix.** Both exist now. The entry that a point takes from an earlier one stores the reports, from cluster version 4, and later points keep them. All three commands stop at them, and `drop` deletes their spans. Each command prints the point and the time of every such entry.
A report has an upper bound of the deletion's number, so a survivor that has the deletion keeps what it uploaded afterwards.

| Option | Verdict |
|---|---|
| Apply the reports to the point's manifest | A report can be uncommitted or wider than its deletion, so that loses keys without a choice. |
| `drop` empties the whole range | It loses all its cold data, mostly without any deletion. |
| Store the reporting replica's manifest | Exact for applied entries only, and no entry of the cycle protects its objects from collection. |

The last option was [built later](drop-removes-undeleted-keys.md).

**What remains.** A deletion that only the lost majority had reaches neither a cycle nor the bucket. Like their last writes, it is lost.

**Tests.** reported_deletions_test.go in internal/operations/recovery.
