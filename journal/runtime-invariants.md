# Invariants at run time

**Problem.** 23 invariants were cited in comments, and 0.2 of 1,000 lines asserted anything. Only the simulator compared hot lists with the manifest, so directed tests and production could store a broken list unnoticed.

## Options

| Question | Option | Outcome |
|---|---|---|
| Turning on the costly checks | A build tag | Rejected: a plain `go test` would skip them, and each tag doubles the build cache |
| | A flag that test binaries and the simulator set | Chosen: `invariant.IsExhaustive`. The nodes of process-level tests have only the production checks. |
| The call | `Require(condition, format, arguments...)` | Rejected: it boxes its arguments even when it passes |
| | `if broken { invariant.Fail(...) }`, or a pure check that returns an error | Chosen |
| On a violation | Refuse the entry | Rejected: that is a new rule of apply, on which replicas of two releases would differ |
| | Stop the process before the state is stored | Chosen. A wrong check would stop all replicas at each start, so production judges only the change, never what an earlier release stored. |

## The checks

| Where | Production | Tests and the simulator also |
|---|---|---|
| Each command | I2: only an upload removes pending pairs, and each seal adds one | I1 for all references; every pair remains; no floor hides pending data; the declared effects explain the change |
| Split and merge | I1 for the references at the boundary; every pair remains, in order | I1 for all references |
| Merge of hot lists | I1 | |
| Edit of a hot list | I2: an eviction takes the oldest tables, which the durable checkpoint shows as uploaded; no new table has a future deletion number | I1; bounds of spans and generations |
| Each stored hot list | | Deletion numbers; bounds of spans and generations |

## What was wrong at first

- **"A key's hot tables are ordered by generation"** failed in 10 of 45 seeds and in two directed tests. A backfill goes below the tables that a snapshot has kept, and change tables have their own order. The contents were right, so the check was dropped.
- **"A command without a declared effect keeps the runs"** failed because several commands prune references that range deletions hide entirely. It now compares pruned manifests.
- **A map of all references at each split** took the split of a manifest of 10,000 references from 6.6–7.3 ms to 12.4–13.4 ms, during which its worker serves nothing. With only those at the boundary it takes 6.0–7.6 ms, against 5.5–7.6 ms without a check (three runs each, on a busy machine).
- **The eviction's check first called `CountEvictable`,** like the eviction. A bug in that function would have passed both.

The exhaustive checks add 2% to the CPU time of 16 simulator seeds (80.6 s against 79.2 s, one run each).

The check of deletion numbers came from [a bug](bugs/hot-compaction-across-snapshot-revives-keys.md) that the simulator's comparison of contents found. No structural check replaces that comparison, which reads every table.
