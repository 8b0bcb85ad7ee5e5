# The removal of a surplus voter kept a node that had just failed

**Found by** a model-run fault test on real processes ([the case](ready-before-repair-of-retired-node.md)).

**How it showed.** A range had four voters, and one failed. The range survived no further failure for over 30 s.

**Cause.** The coordinator planned the move before it knew of the failure, and chose a live voter to remove. The leader rightly refused that, with a retryable status, and the coordinator repeated the call until the move's timeout. It gave up early only for a failed receiver.

**Fix.** It also ends a move to fewer nodes that keeps a node that is down and removes a live one. The next plan removes the failed node.

**Why it is safe.** Only a request that the leader refuses is withdrawn. The leader's checks are unchanged.

**Test.** `TestRemovalOfSurplusVoterIsReplannedAfterFailure` in internal/cluster/control.
