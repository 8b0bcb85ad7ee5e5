# Confirming the disks after a power loss cost ranges times peers squared (M3, fixed in part)

**Found by** a model-run test of 24 local nodes, whose records under `/dev/shm` it removed.

**How it showed.** With 48,000 ranges, a crash of all nodes stalled ranges for 7 s and a power loss for 36 s, in which 11,796 puts failed. No answer was wrong.

**Cause.** Each peer's answer caused four passes that sorted all answers for every range, and a save of all floors, under one mutex. The answers took long to encode, so calls timed out and were repeated. Then every node surveyed every node.

**Fix.** A range's bound is cached until an answer that can affect it arrives. Queued answers share a pass and a save, answers are packed, and one node surveys for all.
The evidence that a floor or a confirmation needs is the same; [power-loss-recovery.md](../power-loss-recovery.md) has the argument and the measurements.

**Cost.** Two additions to the protocol between nodes, each with a fallback for release 0.4. If the surveying node fails or is partitioned, the others survey for themselves one attempt later.

**Tests.** `TestAnswerSetEqualsFullComputation` and `TestWorkPerRangeIsIndependentOfPeerCount` in internal/replication/votebound; `TestPowerLossAddsFewBytesToRestart` and `TestAnswersOfManyPeersShareSaves` in internal/server/node.

**Still open.** Since requests share a pass over the replicas, that case stalled for 9.9 s against 5.4 s in one run on a busy machine, after 11.5 s against 4.3 s before. Each node still decodes the replicas of the whole cluster, as `TestKnownIssueEvidenceGrowsWithCluster` shows. Merely omitting the unshared ones is unsafe.
