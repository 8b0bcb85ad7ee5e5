# A range with too few voters did not grow while one link was cut

Found by a model-run check of the [link check before moves](fallback-repair-is-undone.md).

**Symptom.** On three nodes with link 2-3 cut, `replicas` went from 1 to 3. Every range kept one voter, and so refused writes. Ranges did not grow from 3 to 5 either.

**Cause.** The link check exempted only the growth from an even count by one. An older cause held the ranges whose only voter was at one end of the link: it could not reach one receiver, had no follower to take the leadership, and the planner never grows to an even count.

**Fix.** A single voter grows without the check. Other growth prefers receivers with all links, and accepts a cut link once no other receiver is left, like a decommission. A single voter that cannot reach a receiver first grows to the receivers that it reaches; the existing transfer of the leadership does the rest.

**Rejected.** Exempting all growth: five voters with cut links can tolerate fewer failures than a choice of other receivers would.

**Cost.** Growth from 3 to 5 across a cut link waits for one refused check for each receiver.

**Test.** `TestRangeGrowsWithCutLink`.
