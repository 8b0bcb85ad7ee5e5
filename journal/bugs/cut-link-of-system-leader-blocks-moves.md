# One cut link of the system leader blocked decommissions and balancing

Found by a model-run check of the [link check before moves](fallback-repair-is-undone.md), which caused it.

**Symptom.** With the link between the system leader and node 2 cut, no range with a replica on node 2 could move, and the decommission of a third node never ended.

**Cause.** The coordinator asked every future member to probe its links, and failed the move if it could not call one. Node methods are not relayed. That error named no receiver, so neither another receiver nor the last option applied.

**Fix.** A member that the coordinator cannot call is skipped. Each link is probed from both ends, so the other end covers it. A member that the coordinator already knows as unreachable is not called at all.

**Rejected.** Recording it as a cut link would still stop the balancing of ranges whose own links all work.

**Cost.** A link between two nodes that the coordinator both cannot call is not checked. A move waits 4.5 s for an unreachable member that shares no range with the system leader.

**Test.** `TestDecommissionFinishesWithCutLinkOfSystemLeader`.
