# `verify` and a graceful stop missed an overwritten WAL (L80)

**Found by** a model-run test on real processes.

**How it showed.** The last sectors of the WAL were overwritten on all nodes. `verify` exited with 0. After SIGTERM all three retired, although their memory had held the writes.

**Cause.** A running node read only the first sector of each segment, and `verify` read no log.

**Fix.** `VerifySegments` checks the checksum, segment number and group of each synced sector. A damaged segment counts as erased, so the existing repair flushes its content from memory and truncates it.
`verify` asks every node for that check of its WAL and checkpoints, and a graceful stop runs it first. Damaged checkpoints give `checkpoints_erased`, as emptied ones do.

**Rejected.** A continuous scrub: it would read the WAL as fast as it is written, on the disk whose syncs set the latency of puts, and a crash could still precede it.

**Cost.** A graceful stop and `verify` read the WAL once.

**Tests.** `TestVerifyFindsAndReplacesOverwrittenLog`, and the case "overwritten WAL before shutdown" of `TestRunningNodesSurviveLogCleaner`.
