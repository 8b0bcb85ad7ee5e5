# A removed majority kept serving while its bucket was slow

Found by a model-run check of the known bugs.

**Symptom.** With 8 s for each request, nodes that `recover range` had removed gave stale reads and acknowledged writes without end.

**Cause.** The system leader abandoned each read of the owner record after 2 s and took that for an outage, in which it must grant leases.

**Fix.** The read continues for up to a minute, beside later ones, and a foreign record stops the cluster whenever it arrives.
While slow answers arrive, leases rest on them and not on the timeout, so up to a latency of about 9 s they expire within the fence's 16 s.
Above that, the bucket counts as down between its answers: leases from answers alone would lapse, and stop a healthy cluster.

**Still open.** A bucket that is down, denies access or has not answered yet cannot be told from an outage. Refusing leases on a 403 would let expired credentials stop a healthy cluster.

**Cost.** Up to 30 open requests on the system leader while the bucket hangs. On a slow bucket, leases have 4 s instead of 10 s left for a failover.

**Tests.** `TestFenceStopsMajorityWithSlowBucket` and `TestFaultModelLimitRemovedMajorityServesWithoutBucket`.
