# `recover range` destroyed a replica before it had read all of it

Found by a model-run check of recovery.

**Symptom.** A survivor had missed several splits, and a healthy range lay between the lost ones. The command failed with `the replica has changed`, and its repetition lost 20 of 30 keys.

**Cause.** A replica is destroyed once a new range holds its start key. Spans of one source that were not adjacent became separate ranges, which were created concurrently.

**Fix.** Ranges are created in stages, and the one that holds a source's start key follows all others that read that source. Those cannot be installed beside the source, which overlaps them,
so they go to a node without such a replica. The healthy range on their left shows that there is one.

**Rejected.** Extracting everything before the first installation: the result is only in memory, so a crash loses the rest.
Installing several ranges in one checkpoint would need a second path through the snapshot code, and does not cover a start key that is rebuilt on another node.

**Cost.** One more round of creations for each such dependency.

**Test.** `TestSourceOfSeparateSpansIsDestroyedLast` in `internal/operations/recovery`, which also crashes all survivors as soon as the source is gone.
