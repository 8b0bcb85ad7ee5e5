# `recover range` forgot the points that `recover cluster` had adopted

Found by a model-run check of the operator's tools.

**Symptom.** A majority was lost after `recover cluster`, before the new cluster's first cycle. A range returned to the empty point from `init`, and the next cycle deleted all data of the source.
After a loss during `recover cluster`, that command could be neither repeated nor aborted.

**Cause.** The rebuilt state took its list of points from the cluster's newest summary in the bucket. The adoption had dropped that point, but only a cycle deletes it.

**Fix.** A summary is ignored if the survivors' state follows its cycle and does not keep its point; the state's own list is then used.
If no survivor knows of the recovery at all, although the source's fence names this cluster, the command refuses and names the source to recover again.

**Rejected.** Comparing point IDs: the new cluster's own points can have higher ones than those it adopts.

**Cost.** Without the system range, one read of an owner record for each cluster in the bucket.

**Tests.** `TestRebuiltSystemRangeKeepsAdoptedPoints`, `TestClusterRecoveryContinuesAtItsPointAfterALostMajority` and `TestSurvivorThatMissedTheAdoptionIsRefused` in `internal/operations/recovery`.
