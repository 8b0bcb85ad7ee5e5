# After a decommission, lowering `recovery_points` stopped all deletion of garbage

Found by a model-run test on real processes.

**Symptom.** With any node decommissioned or down, the points grew by one each cycle once the setting was lowered, and erased objects stayed.

**Cause.** The collector keeps additional points for a node that reports lost writes, also while that node is silent. It took any surplus of points for proof that a silent node was such a one, and a decommissioned node is silent for ever.

**Fix.** It stores a marker in the bucket for each node that reports, and a silent node keeps points only if it has one. Decommissioned nodes are not asked.

**Rejected.** A field of the system state would work only after finalization. A first version deleted the markers, but a failed DELETE can land after the next put.

**Cost.** One HEAD per silent node and one listing, in a cycle with surplus points. Points that 0.4 has kept for a node are dropped if that node answers no cycle of 0.5.

**Test.** `TestSilentNodeKeepsPointsOnlyIfItHasReportedLostWrites`.
