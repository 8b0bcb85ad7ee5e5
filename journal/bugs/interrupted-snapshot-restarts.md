# An interrupted Raft snapshot restarted at its first byte

**Found by** a model-run reading of the slow links' limits, and reproduced in simulated time.

**How it showed.** A link that needed 24 s for a snapshot, and failed every 8 s, never delivered one.

**Cause.** The receiver discarded all tables of a failed transfer.

**Fix.** It syncs the complete and verified tables, and keeps them for a minute. The next offer of the same sender skips each table with the same file, offset, size and checksum. Backfills do the same. The receiver already chose the offsets that it reads, so the protocol is unchanged, and a sender of 0.4 works too.

**What stays.** One table, and the tables built from memtables, must arrive without an interruption. Another sender has other tables, so a change of leader starts over, as does a restart of the receiver. The bounds of [uploads](uploads-time-out-on-a-slow-link.md), [large puts](large-put-on-a-slow-link.md) and [progress at the disk limit](disk-limit-during-long-upload.md) are unchanged.

**Cost.** The kept tables take disk space, which the node gives up at its limit or when a snapshot lacks space. The incomplete table's bytes can stay until its file is freed.

**Test.** `TestInterruptedSnapshotKeepsItsCompleteTables`.
