# A compaction right after merges kept keys for up to twice their duration

Found by a model-run check of the core. A model-run check of tiering found the mirrored order after the first fix.

**Symptom.** Three ranges merged and were compacted before the next retention check. The outer ranges' keys expired only with the middle one's newer keys.

**Cause.** A merge pairs runs by depth, so a new table lay below old ones. The compaction joined the old ones across the gap above it, and a table never expires before one that it overlaps. In the mirrored order, it joined new tables across the gap below an old one, which then expired only with them.

**Fix.** An output table ends at each gap where a deeper reference has a later window, or a shallower one an earlier window. Such cuts do not count as fragments.

**Rejected.** The cuts at the bounds of hot tables hide the bug, but only until eviction. Waiting for `AlignRuns` would block compaction while clocks disagree.

**Cost.** One more table for each such gap.

**Tests.** `TestCompactionAfterMergesDoesNotPostponeExpiry` and `TestCompactionBelowOlderTableDoesNotPostponeExpiry` in internal/tiering/retention.
