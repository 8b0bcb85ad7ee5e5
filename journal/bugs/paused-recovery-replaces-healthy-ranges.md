# A paused `recover range` replaced healthy ranges

**Found by** a model-run check of the operator's commands, on real processes.

**Symptom.** The command blocked on its output after the survey, and was repeated. The cluster became healthy, moved ranges to the replacements and acknowledged writes. The first process then continued, returned those ranges to the point, and exited with 0.
A test showed the same without a repetition, if the lost nodes returned during the pause: the command removed them.

**Cause.** The pin was numbered from the state after the command's own `ExcludeNodes`, so nothing tied it to the survey. Nodes that had joined since [counted as voters](recovery-fails-after-move-to-replacements.md) but were not asked, so a range on them alone seemed to have no replica.

**Fix.** The first step that changes anything, the fence of a rebuilt system range or `ExcludeNodes`, carries what the survey found, and the node checks it.
The pin must be unchanged, and no lost node may answer within 2 s. A lost system range must have no later version; with a working one, no node may have joined. Every later step already depends on the command's pin.
The nodes check this before they propose, so no log entry changes. Nodes of `911430a` ignore the condition; the command then still compares the pin.

**Wrong guess.** `IsNodeAlive` cannot replace the probe: it is true for every node that shares no range with this one.

**Cost.** The command takes up to 2 s longer. It must be repeated if a node joins between its survey and the removal.

**Left to [a later fix](recovery-fails-after-range-leaves-survivors.md).** If a healthy range leaves all survivors after the pin, the command still fails with `more ranges lack a majority than were reported`.

**Tests.** `TestPausedRangeRecoveryDoesNotFollowItsRepetition` and `TestPausedRangeRecoveryRemovesNoNodeThatHasReturned` in internal/operations/recovery.
