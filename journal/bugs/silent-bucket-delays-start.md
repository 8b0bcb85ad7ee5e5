# A silent bucket delayed a restart by 4.7 s

Found by a model-run check of bucket faults.

**Symptom.** With a bucket that accepted connections and never answered, the first put after a restart of all nodes succeeded after 5.2 s instead of 0.6 s. The limit is 2 s.

**Cause.** The check for a wrong bucket waited 3 s before the node started. The first lease then waited 2 s for the owner record.

**Fix.** A restart waits 250 ms for the check, which then continues beside the node. If it finds a wrong bucket later, the node stops gracefully, with the same exit code. A first start waits as before.

**Rejected.** Not waiting at all: a mistyped bucket name would then always start the node and touch its directory.

**Cost.** A node with a wrong and slow bucket runs for some seconds, as it does in an outage.

**Tests.** `TestRestartDoesNotWaitForSlowBucketCheck`, `TestSilentBucketDelaysStartByAtMostTwoSeconds`.
