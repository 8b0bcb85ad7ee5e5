# An emptied WAL before a clean stop, or deleted table files, retired every node

**Found by** model-run checks of disk faults and of the documented limits.

**How it showed.** `wal/*.log` was truncated, or `tables/` emptied, under three running nodes. After SIGTERM all exited with 0, all retired at the next start, and no key was readable.

**Cause.** An emptied segment is replaced by flushing the replicas, and the shutdown only started that. Nothing watched `tables/`, and a missing table at a start counted as corruption of the whole node.

**Fix.** A shutdown waits until no emptied segment is needed. It has no timeout, since exiting is what loses the data.
Each new table file stays open, and a check every 2 s and at shutdown copies a deleted one back from its descriptor, with its holes.
A file without a descriptor damages only the replicas that use it, which are repaired at once, while the others still have the data.

**Wrong guess.** That the cache of 512 descriptors held the recent files. It held only those that had been read. It now gets every new file, and a quarter of the process's limit.

A model-run check of the first version found that it looked for lost files only at the start. The child of a split that the node had missed inherited them unnoticed, and the node reported itself ready.
The check now repeats while any file is damaged, and readiness waits for the repairs.

**Rejected.** A second hard link to each file: `cp` would double a copy's size, and a cleaner that selects by age deletes both.

**Cost.** One directory listing every 2 s, and more open descriptors. A stop on a full disk with an emptied WAL waits until the supervisor kills it.

**Tests.** `TestRunningNodesSurviveLogCleaner`, `TestChildOfMissedSplitIsRepairedBeforeNodeIsReady` and `TestLostTableFileIsRepairedWithoutRetirement` in internal/server/node.
