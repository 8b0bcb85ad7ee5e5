# After a power loss, a range's only voter waited for another leader

**Found by** seed 302296 of the simulator, at `9bed883`.

**How it showed.** A new cluster moved a range from its one replica to another node, which lost power at the last step. The range never had a leader again.

**Cause.** The old node, now a learner, reported a newer configuration than the restarted node had applied.
Without an answer from another voter, that gives a floor that only a leader can lift. The restarted node was the only voter, so no such leader could exist.

**Fix.** A node that is the only voter of the newest known configuration gets no such floor. If its log lacks that configuration, it still needs the old voter's vote, which Raft refuses.

That first fix missed the joint configuration one step earlier, which seed 965656990869 then found. A side of it whose only voter is the restarted node now needs no witness.

**Cost.** None. A rollback of a range's only voter was never detectable by floors.

**Test.** `TestOnlyVoterDoesNotWaitForAnotherLeader` and `TestOnlyIncomingVoterTakesTheFloorOfTheOutgoingOne` in internal/replication/multiraft. The seed passes with the fix at that commit.
