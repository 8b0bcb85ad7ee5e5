# Two restored disks of five lost a write that was committed between their reboots

**Found by** a model-run check of the floors, on real processes behind proxies. `f6a8410` loses the write too.

**How it showed.** A put reached one follower, and the leader paused. The follower rebooted from an older copy and got three answers. The leader resumed, committed with a third node and the follower's earlier boot, and acknowledged.
The third node crashed, and the leader rebooted from an older copy. Its answer completed the follower's floor, three nodes without the put elected a leader, and a get returned the old value.

**Cause.** Four answers counted as sufficient even if one was incomplete, since an intact witness holds every commit of a rolled-back one. That witness had answered before the commit.

**Fix.** With five or more voters, a set with an incomplete witness is sufficient only if the other answers were requested after that witness's first answer had arrived. From then on, no boot of it counts this node's earlier boot.
Older answers are requested again, with retries, and the floor is unknown meanwhile. The order is local to the node, so no message or format changes.

**Rejected.** Ignoring incomplete answers: after a power loss of all five nodes, there are no others. Boot IDs in the answers: a later boot of a witness adds no risk, since the boot that answered had already stopped counting.

**Cost.** When two or more of five voters reboot together, a node makes at most one more successful call to each other voter of each range, and ranges share those calls. The first waits 50 ms, and further ones to the same node up to 1.6 s.
A voter that answers and fails before its second answer now counts as absent. Three replicas are unaffected.

**The same elsewhere.** The floor of an erased replica counts discarded answers as incomplete witnesses. With five voters it is now unknown in that case, until a leader's append.

**Tests.** `TestRollbackOfLeaderAfterLateCommitLosesNoWrite` and `TestFiveVotersRecoverFromPowerLossOfAll` in internal/server/node; `TestAnswersBeforeIncompleteWitnessAreStale` in internal/replication/multiraft.
The case of four incomplete witnesses in `TestFloorOfFiveReplicasAllowsForSecondRollback` now states that its answers were requested again.
