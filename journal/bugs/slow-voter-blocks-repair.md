# One slow disk blocked every repair that needed it

**Found by** a model-run check of the core, on real processes with slow disks.

**How it showed.** One node's syncs took 600 ms, and another node was dead. Their five shared ranges stayed at two replicas until the disk recovered, while `status` promised a repair.

**Cause.** Before it changes the voters, a leader holds writes and waits until both majorities have synced an empty entry. It waited 250 ms, and each attempt began with a new entry.

**Fix.** The wait continues while the live voters that may still be syncing would complete both majorities. A retried request no longer adds an entry during another's wait.

**The same mistake elsewhere.** Two calls had 2 s for a commit, and committed anew at each retry. With syncs of 2.8 s, a split never got a range ID, and an aborted merge never finished.
The first call now allows for the syncs of the system range. The second succeeds at once if an earlier one has unfrozen the range.
A merge itself still aborts after 2 s, which is promised.

**Cost.** Such a repair holds a range's writes for up to two syncs of the slow voter, or for four if that voter is alive but does not answer. No format changes.

**Tests.** In internal/replication/multiraft: `TestRepairCompletesWithSlowVoter`, `TestSplitGetsRangeIDWithSlowSyncs` and `TestAbortedMergeFinishesWithSlowSyncs`.
