# A floor omitted a demoted voter with the highest replica ID

**Found by** reading [an earlier fix](demoted-voter-leads-joint-configuration.md).

**How it showed.** Only in a test of `computeFloor`. A change to fewer voters demoted the highest ID, all witnesses had applied that, and the copy predated that member's promotion. The floor was sufficient without its answer, although a witness had voted for it.

**Cause.** No known descriptor had a voter with at least that ID, so the member looked like a new learner.

**First fix.** The candidate of a witness's last vote counts as a voter too. That missed a member whose electors had since voted again or restarted in a later term.

**Fix, in cluster version 4.** The entry that leaves a joint configuration stores the highest demoted ID until the range has no learner, and each witness's answer carries it.

**Cost.** That of the earlier fix, in this further case, and a field of the replicated state. A demotion before `upgrade finalize` has only the first fix.

**Rejected.** Awaiting every learner that the last votes do not exclude would extend [the wait for a dead one](dead-learner-blocks-all-voters.md) to the whole snapshot transfer of each move.
A flag on the member would have changed the descriptor, and so the routes that clients decode.

**Tests.** `TestStoredDemotionRevealsDemotedVoter` and `TestLastVoteRevealsDemotedVoter` in internal/replication/votebound, and `TestEvidenceNamesDemotedVoter` in internal/server/node.
