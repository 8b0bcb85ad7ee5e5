# A moved cluster acknowledged writes before it owned the bucket

Found by a model-run check of the known bugs.

**Symptom.** A moved cluster acknowledged overwrites, the old directories started within 30 s and won, and the writes were gone. A copy without the bucket served beside its original.

**Cause.** Leases did not depend on the takeover.

**Fix.** If a majority of the system range may have moved, the leader grants no lease until it has stored its token. A moved node takes none from the bucket.
That alone reverses the loss for old directories that start in the last 6 s: they serve, and then lose. So the moved cluster announces its takeover 24 s ahead,
and a restarted cluster that sees the announcement also waits. The conditional PUT then decides between two clusters that have acknowledged nothing.

**Wrong guess.** The first rule waited unless a majority was known not to have moved. Two tests of disk confirmation showed that one moved node beside a stopped one then cost 30 s, or a whole outage.

**Cost.** A move of all nodes takes 30 s longer, and needs the bucket. The first lease after a restart of all nodes costs one more HEAD.

**Tests.** `TestOnlyWinnerOfTakeoverAcknowledgesWrites`, `TestWritesOfMovedClusterSurviveStartOfOldDirectories`, `TestMovedClusterTakesOwnership`, `TestClusterWithOneMovedNodeServesInBucketOutage`.
