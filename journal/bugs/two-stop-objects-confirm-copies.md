# Two stop objects confirm two copies of five replicas (open)

**Found by** a model-run check of the [abstention](stale-record-confirms-copy-after-voter-change.md), on real processes. `6dae8d5` has it too.

**How it showed.** C was down. D and E stopped cleanly, were copied, started in a bucket outage, and acknowledged a write with A and B.
All stopped. C and the copies of D and E started with the bucket, and served the old value.

**Cause.** D and E each count the other as a witness, and both forget it. Their stop objects are still valid.

**Why no fix keeps both documented restarts.** The run of A, B, D and E changes neither the bucket, nor C's disk, nor the copies.
So the last start has exactly the inputs of a run in which D and E stayed stopped, and no rule can tell them apart. One of these would have to wait:
- four of five in a bucket outage, if two of them had stopped cleanly;
- three of five with a healthy bucket, if two of them had stopped cleanly.

The first would need a heartbeat flag for a valid stop object, and a count that discounts one such witness. It was not built, since it stops a connected majority that restored nothing.

**Test.** `TestKnownIssueTwoStopObjectsConfirmCopies` in internal/node.
