# A copy of a stopped cluster deleted the original's cold data

Found by a model-run check of the known bugs.

**Symptom.** A test copy with the bucket's credentials started while the original was stopped. It took over, deleted its own keys and collected their objects, which the original still referenced.

**Cause.** A move and a copy of a stopped cluster are the same events, and the takeover gave both the right to delete everything.

**Fix.** Before its first token, a moved cluster pins the current GC epoch. Cycles keep all data objects up to it, and all overflow objects, until an operator runs `gc unpin`.
The original exits as before, and is whole after the steps of a return to snapshots.

**Rejected.** Pinning the last recovery point misses later uploads. A release after some time only moves the loss. A release by `gc run --grace 0s` is what the copy's user runs anyway.
No automatic release is safe: the erasure of removed values after a move and the original's references demand opposite results from the same events, so only an operator can tell.

**Cost.** After a move, removed values from before it stay in the bucket until `gc unpin`. `status` shows `objects_pinned`, and `gc run --grace 0s` exits with 1 instead of claiming an erasure.
The system state has one more field. Two tests that collect in a moved cluster, and the simulator's final check, now unpin first.

**Identical copies.** A copy with the original's addresses, host names and paths does not count as moved, and stayed open at first: it sees what a reboot of all machines sees.
The wrong guess was that both runs must then collect unattended. Pinning is safe in both. A takeover now also pins, unless a voter of the system range runs on a machine that has run the owner and has not rebooted since.
The leader asks the voters only if its own machine does not qualify.

- The machine's record alone is not enough. A copy's first confirmed boot writes one, so a restart before its first token would match. An empty file beside the record preserves the reboot until the node knows that it is the owner.
- A boot object for the previous boot would show the same, but two quick restarts, or two in an outage, would pin.
- A further byte in the record would fail the checksum after a return to 0.3, which overwrites the file in place.
- `tierkv dev` deleted its machine records at each exit. It now keeps them, and confirms the disks itself if its whole directory was restored.

**Cost of that.** `gc unpin` after all voters of the system range have rebooted together, or have restarted without a lasting `/dev/shm`. A copy that includes the machines' memory remains a limit.

**Tests.** `TestCopyKeepsObjectsOfStoppedCluster`, `TestMovedClusterCollectsNewObjectsAndUnpinnedOnes`, `TestIdenticalCopyKeepsObjectsOfOriginal`, `TestRebootOfAllMachinesNeedsUnpin`, `TestRestartWithMachineRecordPinsNothing`.
