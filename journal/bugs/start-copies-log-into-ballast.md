# A start on a full disk copied the log into the ballast and stalled

**Found by** a model-run check of full disks.

**How it showed.** Nodes with 15 MB of acknowledged writes only in the WAL stopped, their disks filled, and they started again. In about one start of four the ballast went to zero and the node stalled.
With 150 MB in 16 ranges, all three nodes stalled each time. Nothing was lost, but no key was readable until space returned.

**Cause.** A start finds each range's last writes unapplied, since no WAL record holds their commit index. On a full disk the flusher expires the oldest segment, and `locateTail` appended these entries again without a check for space.
The flusher could also run before the workers had reported their unapplied bytes, and then took the whole WAL for freeable.

**Fix.** A start reports the unapplied bytes before its tasks run. Tails move only if the free space and the spare half of the ballast can hold all unapplied entries twice, so that room remains for the entries that commit them.
The flusher skips a replica whose tail cannot move, since its repeated checkpoints would use up the ballast too. A tail that the WAL lacks, or has only in an erased segment, is still always written.

**Also tried.** Either half of the fix alone fails the test. A first test with uncommitted writes passed without the fix, because the budget for calls keeps such a tail below the ballast.

**Cost.** On a full file system, a range that cannot commit a large tail keeps the WAL's segments until it commits or space returns.
A quota does not show in the free space, so under one the check applies only once a write has failed.

**Test.** `TestStartOnFullDiskMovesNoTailIntoBallast` in internal/server/node.
