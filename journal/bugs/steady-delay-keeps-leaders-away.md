# A steady delay kept a node's leaders away after one degradation

**Found by** a model-run test, which gave a node steady pauses of 23 to 26 ms. It kept its 100 leaderships. After one burst of 4 s it led at most 7 for 140 s, where 0.4 had all of them back after 33 s, and `status` kept reporting `nodes_recovering`.

**Cause.** The [return by feedback](starved-node-leads-all-or-nothing.md) stopped at a wait of 12 ms, as if the leaderships caused all of it. A finding needs 20 to 50 ms, so a node between the two kept its leaders but never regained them.

**Fix.** The return stops at 1.5 times a wait that the leaderships do not explain, if that is more: the wait at the end of the hold, when the node leads nothing, or its mean over about 10 s before the finding. Both count up to 20 ms.
That bound can lie above the threshold of a finding. So beyond half of what the node led, it applies only after a hold that grows to 10 minutes with the relapses, as in 0.4.

On real processes with 300 ranges, a node was paused for 16 ms about every 100 ms, and had one burst of 4 s. It had all 100 leaderships back after 48 s; the earlier build stayed at 41 or 42 until the end, 56 s after the burst. One run each, on a busy machine.

**Rejected.** A least speed of the return would lead every starved node into its next finding. The wait without leaders alone misses a node that waits 4 ms without them and 16 ms with all.

**Cost.** A starved node that waits 8 ms or more without leaders now gets some back, until its wait has grown by half. One that cannot carry them relapses, at last once in 10 minutes.

**Tests.** `TestLeadersReturnDespiteSteadyDelay` and `TestRelapsesAboveSteadyDelayBecomeRare`.
