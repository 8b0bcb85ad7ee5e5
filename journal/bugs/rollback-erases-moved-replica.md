# A rollback to before a move onto the node lost acknowledged writes

**Found by** a model-run check of the floors, on eight real processes.

**How it showed.** A range moved onto a node that shared no range with its voters. That node and the leader acknowledged five writes, and all nodes were killed.
The node rebooted on a copy from before the move, the lagging voter started later, and the leader stayed away. All five reads gave the old value, and health was `ok`.

**Cause.** "All peers" confirmed the whole disk, but they were the peers that the old disk named, and none had evidence for the moved range.
The lagging voter's answer was no longer fetched. Its vote request created an empty replica without a floor, which voted for it.

**Fix.** After a reboot without a record of a clean shutdown, the node stores which nodes have answered, and asks every other one at their first contact, also after later restarts.
If the answer names a member on this node that has no data, that member gets a floor by the usual rule. Until a node has answered, a replica without data ignores its vote requests.
`node confirm-disk` ends this state.

**Rejected.** No vote from any replica without data: the child of a split needs that vote when one node lags and another is down.
Keeping the list in memory: after a crash, the machine confirms the disk without any peer.
A first version dropped the new floor in a later boot that followed a clean shutdown, and lost the write again.

**Cost.** After a power loss, one call and three syncs for each new peer. The checkpoint store has the new record `floor_witnesses` (data directory version 3).

**Follow-ups.** [A voter that learns of the move after its answer](voter-learns-of-move-after-answer.md), and [the end of this state](old-power-loss-blocks-child.md).

**Test.** `TestRollbackOfMoveOntoNodeLosesNoWrite` in internal/server/node.
