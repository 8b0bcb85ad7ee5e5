# Lowering `gc_interval` kept deleted values beyond `purge_age`

Found by a model-run test, on real processes.

**Symptom.** With `purge_age` at 100 s, a key was deleted, and `gc_interval` then went from 4 s to 1 s. The value stayed in the bucket for 115 s.

**Cause.** Ages count collection cycles, and all past cycles were taken to have the current interval.

**Fix.** The system state keeps the last 16 intervals with their epochs, and an age is converted piece by piece. A raised interval thus no longer starts an early rewrite of all data either. Clocks still play no part.

**Test.** `TestLowerGCIntervalDelaysNoPurge` in internal/tiering, and `TestRecentCyclesAreCountedAtTheirOwnIntervals` in internal/replication/system.

**Cost.** Cluster version 5. A change before finalization is not recorded.
