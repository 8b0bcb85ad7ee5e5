# After an undetected rollback, a lost split or a repair does further harm

Found by a model-run check of the export of lost writes, on real processes. Both are open, and both need a disk that has served from an old copy.

**A lost split.** The allocator of range IDs is rolled back too, so the next split issues the lost child's ID for another span. Every new range begins at the same log position, so the returning witness sees no conflict.
The two replicas form one group, and writes from after the rollback read as missing. Not tried yet: deriving a child's first term from its parent's log position, which would make the logs conflict.

**A repair.** If the witness's replica is replaced while it is away, it removes that replica on its return. Only appends and snapshots compare terms, so it exports nothing.
Not tried yet: comparing its last applied position with the range's leader before the removal.

**Tests.** `TestKnownIssueLostSplitReusesRangeID` and `TestKnownIssueRepairedWitnessExportsNothing`.
