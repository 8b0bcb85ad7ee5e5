# A recovery from an unfinished successor gave an empty cluster

Found by a model-run check of recovery.

**Symptom.** Cluster B was lost during `recover cluster --from A`. `--from B` then succeeded with no keys, and `--from A` was refused from then on.

**Cause.** A new cluster stores an empty point soon after `init`, and nothing told that point from a real one.

**Fix.** The command refuses a source that another cluster's fence names as its successor, while the source's newest point has no ancestor. The error names the first cluster of that chain.
The fence follows the step after which a recovery cannot be aborted, so such a cluster never has published data of its own.

**Rejected.** Letting `--from A` pass over a successor whose ancestors lack A. It would permanently fence that cluster, which may be serving.

**Limit.** A bucket in which the previous release has already made the empty cluster still refuses `--from A`.

**Cost.** One read of an owner record for each cluster with points in the bucket.

**Test.** `TestUnfinishedSuccessorIsRefusedAsASource` in `internal/operations/recovery`.
