# All probes passed for a moment after a restart beside a cut link

Found by a model-run check of the fixes of the control plane.

**Symptom.** About 3 s after the restart of one end of a cut link, every probe passed for up to a second. A rolling restart then stopped the third node, and all writes failed.

**Cause.** A node's probe passed once it had caught up, before the coordinator had assessed it. The other end learned of its own obstacle later still.

**Fix.** A node starts with an obstacle. A verdict ends an obstacle only if it rests on reports made since the node can vote, and the weakest node, if any, has reported that its probe fails.

**Rejected.** Waiting for a verdict without a weakest node would keep every restarted node out of service while one link is cut.

**Cost.** A probe passes up to about a second later after a start. Without the system range, it passes after the first failed report of the caught-up node. Reports and their responses have one more field each.

**Test.** `TestSomeProbeFailsThroughoutRestartsBesideACutLink`.
