# A voter that learned of a move after its answer was elected without a write

**Found by** a model-run review of the floors of moved replicas, and shown in simulated time.

**How it showed.** A range moved onto a node while one voter was down, and took a write. The node rebooted on a copy from before the move, and the lagging voter answered it.
The leader returned, cut off from that node, replicated the move but not the write, and failed. The other two elected a leader, and a get returned the old value.

**Cause.** Each node was asked once. The lagging voter's answer named no member on the rebooted node, so the replica that its vote request created had no floor.

**Fix.** Until a survey has ruled out erased replicas, a replica without data votes only if it has a floor. A vote request that finds none makes the node ask the candidate again.
The new answer replaces the old one, since an empty answer of the same node would give the lowest floor, and so none.

**Cost.** In the first seconds after a power loss, such a vote waits for one call and three syncs. It also waits for a voter that has not answered since the reboot.

**Test.** `TestVoterThatLearnsOfMoveAfterItsAnswerLosesNoWrite` in internal/server/node.
