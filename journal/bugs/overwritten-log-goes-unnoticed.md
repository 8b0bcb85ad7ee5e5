# `verify` and a graceful stop missed an overwritten WAL (L80)

**Found by** a model-run test on real processes.

**How it showed.** The last sectors of the WAL were overwritten on all nodes. `verify` exited with 0. After SIGTERM all three retired, although their memory had held the writes.

**Cause.** A running node read only the first sector of each segment, and `verify` read no log.

**Fix.** `VerifySegments` checks the checksum, segment number and group of each synced sector. A damaged segment counts as erased, so the existing repair flushes its content from memory and truncates it.
`verify` asks every node for that check of its WAL and checkpoints, and a graceful stop runs it first. Damaged checkpoints give `checkpoints_erased`, as emptied ones do.

That first fix only reported them: a second model-run test overwrote a sector of the checkpoints on all nodes, and after SIGTERM all still retired.
A graceful stop now stores damaged checkpoints again. It flushes every replica with all its records, appends the other values, which the store keeps in memory, and drops the damaged segments only if they hold no current value.
A crash before that stop, or a disk too full for the flush, still retires the node.

**Rejected.** A continuous scrub: it would read the WAL as fast as it is written, on the disk whose syncs set the latency of puts, and a crash could still precede it. Keeping all checkpoint values in memory: it would copy each replica's records at every flush.

**Cost.** A graceful stop and `verify` read the WAL once. The checkpoint values other than the replicas' Raft, state and hot records stay in memory.

**Tests.** `TestVerifyFindsAndReplacesOverwrittenLog`, `TestShutdownReplacesErasedCheckpointsOfIdleAndMergedRanges`, `TestErasedSegmentIsDroppedOnlyAfterAllValuesAreStoredAgain`, and the cases "overwritten WAL before shutdown" and "... checkpoints before shutdown" of `TestRunningNodesSurviveLogCleaner`.

Simulator seed 119529076449 then failed, since `verify` correctly reported a bit that the simulator had flipped in a checkpoint file. The simulator now accepts a damaged log after a bit flip in a WAL or checkpoint file, and after no other fault.
