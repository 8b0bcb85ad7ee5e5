# Two stop objects confirmed two copies of five replicas

**Found by** a model-run check of the [abstention](stale-record-confirms-copy-after-voter-change.md), on real processes. `6dae8d5` has it too.

**How it showed.** C was down. D and E stopped cleanly, were copied, started in a bucket outage, and acknowledged a write with A and B.
All stopped. C and the copies of D and E started with the bucket, and served the old value.

**Cause.** D and E each count the other as a witness, and both forget it. Their stop objects are still valid.

**Why no fix keeps both documented restarts.** The run of A, B, D and E changes neither the bucket, nor C's disk, nor the copies.
So the last start has exactly the inputs of a run in which D and E stayed stopped, and no rule can tell them apart. One of these would have to wait:
- four of five in a bucket outage, if two of them had stopped cleanly;
- three of five with a healthy bucket, if two of them had stopped cleanly.


The first was declined at first, since it stops a connected majority that restored nothing. A wait is now preferred to a loss.

**Fix.** A heartbeat says whether a stop object may confirm a copy of its sender. A node that may have one too discounts one such witness, and abstains if the two copies and the voters that missed its boot are a quorum.
Two nodes must be a minority for that, so ranges of three or four voters are unchanged.

**Rejected.** Flagging the record of a former machine too. That mark is permanent after a power loss. A node that lost power while one voter was dead would abstain until its repair, so five replicas would survive no second failure, even with a healthy bucket. Two former machines have [their own fix](two-former-machines-confirm-copies.md).

**Cost.** Four of five wait for the bucket, the fifth or `node confirm-disk`, if two of them have not reached the bucket since a clean stop or a reboot. Release 0.3 ignores the flag and sends none, so both nodes must run 0.4.

A crash then [discounted an absent witness](crash-discounts-absent-witness.md).

**Tests.** `TestTwoStopObjectsLoseNoWrite`, which fails without the fix, `TestAbstentionForTwoStopObjectsEnds` and `TestFiveRebootedNodesServeInBucketOutage` in internal/server/node.
