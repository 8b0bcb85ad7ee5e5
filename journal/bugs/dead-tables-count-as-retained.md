# Dead tables took a node's headroom, and its WAL budget (M1)

**Found by** a model-run test of the main job on pinned CPUs.

**How it showed.** A saturated node with a small backlog reported that it was at its disk limit, and flushed nearly empty memtables.

**Cause.** Evicted tables counted as retained until the file system had freed them, although they need no upload. Without headroom, or after one refusal, the WAL budget was zero, so each segment flushed every memtable.

**Fix.** Dead tables count only towards the peak, which still enforces the limit. A node without headroom keeps a quarter of its WAL budget until it is full, and a refusal lowers the budget by the refused bytes.

**Cost.** At the limit, memtables can hold up to a quarter of their budget until the idle flush, and they take more space than tables. That was not measured.

**Tests.** `TestDeadTablesCountOnlyTowardsThePeak`, and the case "dead tables" of `TestStateDependsOnWhatOnlyUploadsCanFree`. `TestWALLimitFallsGradually` now expects a budget at 76%.
