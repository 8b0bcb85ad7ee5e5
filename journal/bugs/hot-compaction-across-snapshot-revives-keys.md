# A hot compaction that overlapped a snapshot revived deleted keys

**Found by** the simulator's check of hot lists, in one of 150 seeds, after an unrelated change had moved the schedules. Release 0.5 has the same code.

**How it showed.** A replica had a key in a hot table after several range deletions had removed it everywhere else. As the leader, it served the key.

**Cause.** Each replica numbers its own range deletions, and a hot table has the number that preceded it. A snapshot that keeps the receiver's tables takes them, and their numbers, from the
checkpoint at the time of its plan. If the replica checkpoints further deletions during the transfer, the installed list has a lower last number than the one that it replaces: 143 after 170 in that seed.
A compaction of the replaced list then still found its inputs, and committed an output with number 170. The deletions 143 to 170 of the new list did not hide it.

**Fix.** A compaction or trim is discarded if the replica has loaded a snapshot, split or merge since its plan. Backfills and the comparison of unverified tables already did that. The other edits of
a hot list set no number. Each edit now also asserts that no new table has a number above the list's last.

**Cost.** A compaction that overlaps a split or merge is repeated. The lists that the bug has already changed have [their own repair](stored-deletion-number-revives-keys.md).

**Test.** `TestHotCompactionAcrossSnapshotRevivesNoKey` in internal/replication/multiraft.
