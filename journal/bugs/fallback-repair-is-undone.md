# A fallback repair is undone while the links are still cut (open)

Found by a model-run check of the fixes of the control plane.

**Symptom.** Neither survivor reached the only other node of the lost zone, so the range took a replica in one of their zones. About 20 s later that replica moved to the unreachable node. `status` showed no missing replica, and the loss of one survivor stopped the range.

**Cause.** The range is crowded in one zone, so `planRepair` transfers the leadership until a leader reaches the receiver. The new member does, and replaces itself. Only the leader's link to a receiver is checked, and a successful move erases the failed leaders.

**Not fixed.** Nodes report a peer as unreachable only while they share a range with it, so the planner does not know the links of the other members.

**Considered, not run.** Keeping the failed leaders after a fallback, and letting only them lead the next move, would not outlast a split or a new system leader. A whole fix checks the remaining members' links to a learner before promoting it.

**Cost.** Availability: the range tolerates one failure less until the links work.

**Test.** `TestKnownIssueFallbackRepairIsUndone`, expected to fail.
