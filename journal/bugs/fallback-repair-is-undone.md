# A fallback repair was undone while the links were still cut

Found by a model-run check of the fixes of the control plane.

**Symptom.** Neither survivor reached the only other node of the lost zone, so the range took a replica in one of their zones. About 20 s later that replica moved to the unreachable node. `status` showed no missing replica, and the loss of one survivor stopped the range.

**Cause.** Only the leader's link to a receiver was tested, by the copy itself. The new member reached the receiver, became the leader and replaced itself. Balancing, merges and decommissions had the same gap.

**Fix.** Before each move, the coordinator makes the receivers and the other future members call each other. A cut link fails the move, and a repair then takes another receiver that helps, or retries with backoff. The check is repeated for every move, so it needs no state that a split or a new system leader could lose.

**Exceptions.** A replica in place of a failed or missing voter is an improvement with any link. A decommission without another receiver goes ahead, and `range move` does what the operator says; `status` then reports the cut link.

**Rejected.** Remembering the failed leaders would not outlast a split. A check before the learner's promotion would copy the range for each retry.

**Cost.** Two round trips before each move, and 3 s for one that is refused.

**Tests.** `TestFallbackRepairLastsWhileLinksAreCut`, `TestDecommissionAvoidsReceiversThatFollowerCannotReach`.
