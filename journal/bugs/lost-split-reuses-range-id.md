# After an undetected rollback, a lost split's range ID is issued again

**Found by** a model-run check of the export of lost writes, on real processes. It is open.

**How it shows.** A node serves from an old copy that lacks a split, and the cluster splits again at another key. Once the witness returns, writes from after the rollback read as missing.

**Cause.** The allocator of range IDs is rolled back too, so two spans get one ID. Every new range begins at the same log position, so the witness sees no conflict, and the two replicas form one group.

**Not tried yet.** Deriving a child's first term from its parent's log position, which would make the logs conflict.

**Test.** `TestKnownIssueLostSplitReusesRangeID`.
