# A cluster counted as ready while two ranges listed a retired node

**Found by** a model-run `TestPromisesHoldUnderFaults` with three replicas at `479a35e`, once, after 18 minutes on an overloaded machine.

**How it showed.** A node started on an old disk, retired and rejoined with a new ID. `admin.WaitUntilReady` succeeded within 2 s, and the test killed another node. Writes then failed with "not leader" for two minutes, until that node returned.

**Cause.** Two ranges had four members, among them the retired node and the killed one. The logs name no roles; a joint configuration is inferred. `UnderReplicatedCount` counted only the old side, so it missed a dead incoming voter. The first guess, that it counted both sides together, was wrong.

**Fix.** Every incoming voter must be live too.

**Test.** `TestDeadIncomingVoterMakesRangeUnderReplicated` in internal/operations/admin. The case was not reproduced on real processes.

**A second case**, with kept logs. The fault test gave a range a fourth voter and wiped that node at once. Three live voters counted as enough, so the cluster was ready, and the next fault took the range's majority.
A range now also counts as under-replicated if its surplus voters raise the majority so far that it survives fewer failures (`TestRangeWithSurplusVotersIsUnderReplicatedIfItSurvivesFewerFailures`).
The repair was late because [its plan kept the dead node](repair-plan-keeps-dead-node.md).
