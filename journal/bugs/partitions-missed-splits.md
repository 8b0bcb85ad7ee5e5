# `PlanPartitions` missed recent splits

Found by a model-run check of the clients.

**Symptom.** Right after `range split`, all 40 ranges were in one partition.

**Cause.** The plan used one node's cached routes.

**Fix.** It merges the routes of all nodes. Asking only the leaders of the cached routes was tried, and still missed splits on a real cluster.

**Cost.** One request to each node, and up to 2 s for a node that [does not answer](stopped-node-delays-partition-plan.md).

**Test.** `TestPlanPartitionsSeesSplitThatOnlyTheLeaderKnows`.
