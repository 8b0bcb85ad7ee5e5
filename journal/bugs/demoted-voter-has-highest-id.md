# A floor omitted a demoted voter with the highest replica ID

**Found by** reading [an earlier fix](demoted-voter-leads-joint-configuration.md).

**How it showed.** Only in a test of `computeFloor`. A change to fewer voters demoted the highest ID, all witnesses had applied that, and the copy predated that member's promotion. The floor was sufficient without its answer, although a witness had voted for it.

**Cause.** No known descriptor had a voter with at least that ID, so the member looked like a new learner.

**Partial fix.** The candidate of a witness's last vote counts as a voter too.

**Cost.** That of the earlier fix, in this further case. None in format.

**Still open.** No last vote names the member if its electors have since voted again or restarted in a later term, or run an earlier release. A witness that is still in its term can then complete its majority.

**Rejected.** Awaiting every learner that the last votes do not exclude would extend [the wait for a dead one](dead-learner-blocks-all-voters.md) to the whole snapshot transfer of each move. An exact rule needs a stored record of the demotion, which changes a format.

**Tests.** `TestLastVoteRevealsDemotedVoter` in internal/multiraft fails without the fix. `TestKnownIssueFloorOmitsDemotedVoter` shows the rest.
