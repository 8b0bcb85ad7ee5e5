# A deposed leader ended the floor of a copy that predated a move

**Found by** a model-run check of the floors, on real processes behind proxies. The release `f6a8410` has it too.

**How it showed.** R missed a move to D, and its disk was copied. Leader A paused. R elected D, which acknowledged a put. Both crashed, R rebooted from the copy, and A resumed and served the old value.

**Cause.** The floor of a replica that missed a move was unknown, but in the witnesses' term. A had checked the disk, so its append ended that floor. [An earlier fix](old-leader-ends-unknown-floor.md) had rejected a later term, and overlooked the forgotten vote.

**Fix.** An unknown floor has a term after that of each answer that names the node as a member. That includes answers after the confirmation or in a later boot, until a leader has resolved the floor.
A leader is ignored until its answer has taken effect; after a crash, its node's confirmation precedes that.

**Cost.** After a reboot, a replica that missed a move or split waits up to 2 s for the other voters, and then forces an election without its vote. If they have no majority without it, the range waits for the absent voter or for `node confirm-disk`. None in format.

**Test.** All three cases of `TestDeposedLeaderEndsNoFloorOfCopyBeforeMove` in internal/server/node fail without the fix. `TestFloorCoversEveryMajorityOfNewestMembers` had required the old term, and now requires the next. Both variants passed the rerun on real processes.
