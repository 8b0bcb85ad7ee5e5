# A replica from before a rebuild overwrote the point in the next recovery

**Found by** a model-run check of the operator's tools, and independently by a model-run review of the sources of `recover range`.

**How it showed.** Two of five replicas survived, and the range was rebuilt from one. The other node stopped before it removed its replica, and was the only survivor of a second loss.
`recover range` put its old hot writes on top of the newer point: an overwritten key had its old value, and a deleted one returned.

**Cause.** A rebuilt range counted its generations from 1 again. The old replica's higher numbers passed for writes that the point lacked.

**Fix.** A rebuilt range starts its generations where it starts its epoch, above any value that a lost replica can hold.

**Rejected.** Comparing descriptor epochs: a merge with a rebuilt range raises the epoch of keys whose stale replica does have writes that the point lacks.

**Limit.** A range that an earlier release has rebuilt keeps its low numbers. It is affected only if such a node has been down ever since.

**Cost.** Four more bytes for each generation that a rebuilt range stores.

**Test.** `TestReplicaFromBeforeARebuildDoesNotOverwriteThePoint` in internal/operations/recovery.
