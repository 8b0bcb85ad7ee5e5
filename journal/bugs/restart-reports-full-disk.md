# A restarted node reported a full disk, and led nothing for 30 s (M5)

**Found by** a model-run test of the main job on pinned CPUs.

**How it showed.** A node whose uploaded tables were near the eviction level, as in the steady state of a busy node, got its first leadership 31 s after a restart, instead of 1.3 s.

**Cause.** Until the evictor's first pass no table counted as uploaded. The first reports therefore said that the disk was at its limit, and placement then waits for 30 s.

**Fix.** `Open` divides the recovered hot lists into uploaded and pending bytes. The suggested measurement in `Start` would have followed the first heartbeats to the peers.

The node now leads after 1.4 to 2.0 s ([runs](../cost-of-0.5-fixes.md#faults-at-high-load)).

**Test.** `TestRestartedNodeAtEvictionLevelIsNotFull`.
