# `node decommission` finished while its nodes were a range's majority

Found by a model-run check of the operator's tools.

**Symptom.** Two `range move` commands gave a range to two empty nodes, and their decommission followed within 500 ms. It succeeded at once, the nodes exited, and the range had no leader again. `node drain` likewise returned while the node led a range.

**Cause.** The coordinator removed a node that no reported descriptor named, and reports lag. For replaced nodes it waited a fixed time. A move could also make a decommissioning node a voter at any time.

**Fix.** Before a removal, the coordinator reads every descriptor linearizably. A leader promotes a learner only after a linearizable read of the system range shows that its node may keep replicas, so either the move or the removal sees the other. `RemoveNode` names the version of the system state from before the reads, which covers an `undrain` in between. `drain` ends by asking the nodes themselves.

**Rejected.** Waiting for fresh reports is a timeout, and misses a move that follows. A check by the node before its exit is too late, since the state is final, and does nothing for a node that is down.

**Cost.** A removal makes one call per range, and waits while any range has no leader. A move to a new node waits for the system range. `RemoveNode` has a new field.

**Tests.** `TestDecommissionWaitsForUnreportedReplicas`, `TestMoveGivesNoVoteToDecommissioningNode`, `TestDrainWaitsForUnreportedLeadership`.
