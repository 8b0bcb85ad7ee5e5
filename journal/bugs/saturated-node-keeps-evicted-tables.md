# A saturated node did not free its evicted tables (M1)

**Found by** a model-run test of the main job on pinned CPUs.

**How it showed.** After leaders had moved, evicted tables kept 27% of a node's disk limit, and the node refused all writes.

**Cause.** One task freed them serially. Each call to the disk gives up its processor, and then waited in the run queue: a pass over 516 files took 14 s.

**Fix.** A pass that has lasted a second frees its other files on 32 tasks, without pauses, so those waits overlap. A raw system call, which confirmed the cause, would block a processor on a real disk.

**What remains.** The real scenario [still fails](../cost-of-0.5-fixes.md#faults-at-high-load), and no gain is shown for this change by itself. Refusals for space do not slow their senders. Shrinking the connection's window, as for an overload, was rejected by reasoning: one full range would throttle the reads and writes of all others.

**Test.** `TestReclaimKeepsUpWithSlowCalls`.

**With spare files.** [Reuse](../table-file-reuse.md) keeps up to 7% of the limit on purpose. The scenario then had no node at its limit, but up to 13% of dead tables right after an eviction, against its bound of 10%.
Above 8%, a pass therefore skips its serial second and its pauses (`TestUrgentReclaimHasNoSerialPhase`).

The scenario then passed in one run each of `1499e0fa` and `33a267ff`: at most 9% in dead tables, and no node at its limit.
