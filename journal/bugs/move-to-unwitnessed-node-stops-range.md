# A move to a node that once lost power stopped a range

**Found by** random splits, merges and moves while a minority was down, in clusters whose nodes had all lost power before. Three of 60 seeds stopped a range; release 0.3 passed all.

**How it showed.** With a minority down, a running voter was replaced by a node that the failed voters had not seen since its power loss. The range served nothing until they returned.

**Cause.** Since [every power loss counts as a move](unmarked-move-confirms-old-directory.md), such a node abstains. The leader counted it as a working voter, because it had caught up as a learner.

**Fix.** The leader asks each incoming voter which voters are its witnesses, and refuses a move after which it would abstain for a node that is down. That never applies to the replacement of a failed voter.
A first version asked only if a voter was suspected. One of 140 seeds then stopped a range by a move just after the crash, so the leader now waits up to 2 s for either outcome.

**Not covered.** A target that runs release 0.3 cannot answer.

**Test.** `TestMoveToUnwitnessedNodeStopsNoRange` in internal/server/node.
