# A removed replica deleted the last copies of a lost object

**Found by** a model-run test, on real processes.

**How it showed.** The bucket had lost an object, and one replica had its hot copies. That replica was moved or repaired away while its node was down for 1 s or paused. On its return it deleted its tables, and the keys were unreadable for ever. A move from a running node did the same if it held only the newer part of a compacted table.

**Cause.** Only [the leader's question before a move](move-drops-last-copies.md) made the check of an eviction, and only for whole tables. Reading for the same mistake found a third way: a snapshot replaces a returning voter's tables, or absorbs its merged range, if the leader has evicted generations that the voter never got.

**Fix.** The checkpoint that removes or replaces a replica also stores its uploaded tables as a removed copy. The node asks the current members what they have, checks the other objects, and deletes the copy if they pass.
For a damaged one it calls the leader, which runs the usual rebuild and asks this node last. The node reads its tables with the leader's state, and drops the keys of the range deletions that follow the table. That equals the rebuild by a lagging member, which the manifest's rules already allow.
A part of a table now delays a move too, and `status` names the object. A removed copy that cannot rebuild a table is exported. A decommission waits for the copies of a running node.
A removed copy counts as evictable. It goes like a member's table in an urgent eviction, but only after those.

**Wrong guesses.**

- The first version used the applied manifest. After a crash, a replica does not know that its last entry is committed, and in an idle range that entry is the upload. The copy now includes the manifest edits at the start of the log's tail.
- The first check for parts saw no table, since a follower keeps uploaded writes in a memtable. Those are flushed first.
- Dropping the generations above `NewestGeneration` instead of that flush is unsafe: a tombstone that an earlier compaction dropped between two tables counts in neither.

**A bug of the first fix.** A model-run test refused PUTs for 40 s. The failed rebuild led to an export, after which the decommission no longer waited, and the keys were lost with the directory. It now waits for an exported copy too. The advice of `status` to stop the node also discarded the copies during a decommission, and now says so.

The same test found that a lagging member counted as the holder of writes that it never got, since it had evicted none. A member now also says which uploads it has applied (`TestLaggingMemberDoesNotCountAsHolder`).

It also found that the export deleted the copy on an idle node. Exports lower the disk limit, and their budget reached above the level of an urgent eviction. With 96 MiB of 256, half of the keys were exported and the rest deleted. While the bucket refused PUTs, whole copies that could have been rebuilt went the same way.
An export now stops where the copies and full caches would make eviction urgent, and the space of exports counts as free when the node decides to delete a copy (`TestRemovedCopyOutlastsItsExport`). The first rule alone lets later writes delete a partly exported copy, and the second alone leaves the node in an urgent eviction.
So a copy above about a third of the limit is kept without an export, and a node with both a copy and exports refuses writes sooner. A failed PUT still starts an export: the calls flatten their errors to text, and the export no longer costs the copy.

**Rejected.** Keeping the replica itself blocks a new one of its span. Letting the leader ask all nodes makes each failed rebuild wait for the dead ones.

**What it does not cover.** The copy backs only the tables in its log. A later one was written from intact inputs after the node fell silent, so the loss of that one equals a loss after an eviction.
A node that is silent at the end of its decommission gives up its copies (`TestKnownIssueDecommissionOfSilentNodeDropsLastCopies`). The command must finish for a dead node, which looks the same. A wait for `repair_delay` would only move that bound, and delay every such command; it was not built. A damaged replica, or one that cannot flush on a full disk, keeps none. Before finalization a copy is only in memory, since release 0.4 would reuse its space, and it waits for a leader of this release.

**Cost.** Each removal of a replica with uploaded tables writes one more checkpoint record, may flush a memtable, and frees its space after a few more calls. A node that returns after a repair reads from the bucket the tables that only it has.

**Tests.** removed_copy_test.go in internal/replication/multiraft, from `TestRemovedReplicaRebuildsLostObject` on.

A further test found that a backlog now prevented the export of a small copy, and then deleted that copy for space, without a log line. A copy whose rebuild has failed is now never deleted for space, so its node can refuse writes instead (`TestRemovedCopyOfKnownDamageOutlastsFullDiskInOutage`).
That knowledge is only in memory. A full node that restarts in a bucket outage gives the copy up unchecked, like a member's tables.
