# `recover span` destroyed keys that `verify` had repaired

Found by a model-run check of the operator's tools.

**Symptom.** `verify` rebuilt a lost object. `recover span` to the newest point then exited with 0, and the keys were unreadable for good. `recover cluster` lost them too.

**Cause.** The point still named the lost object. The recovery checked no object, and discarded the rebuilt table and the hot copies.

**Fix.** `verify` stores a point after a repair. Before `recover span` changes anything, each range reads those tables of the point of which it may hold another copy, and the command fails if one is damaged.

**Rejected.** Reading every table would make each recovery as slow as `verify`, and refuse recoveries that destroy nothing. A point after each single repair would push out all older points, since many ranges share an object.

**Limit.** A repair that an eviction or a compaction starts, or one under `gc_paused`, reaches a point only with the next cycle. Whether hot copies exist is judged by the leader's.

**Cost.** `recover span` reads the point's tables that are still hot or were rewritten since. The point of `verify` counts against `recovery_points`.

**Tests.** `TestNewestPointHasTablesThatVerifyRepaired` and `TestSpanRecoveryKeepsLastCopyOfDamagedTable` in internal/operations/recovery.
