# A pinned copy deleted its original's snapshot

**Found by** a model-run check of the code's assumptions, on real processes.

**How it showed.** A copy of a stopped cluster reported `objects_pinned`, and ran `snapshot delete`. The original returned by the runbook, and had no such snapshot.

**Cause.** Only the collection of data objects read the pin. The deletion record of a snapshot is permanent, and the original obeys it. The sweep of feeds and the collection of snapshots' manifests ignored the pin too.

**Fix.** A pinned cluster neither deletes nor expires a snapshot from before the pin, keeps all manifests of snapshots, and keeps the changes that were uploaded until 10 minutes after the pin. Cluster version 5 records the pin's time. Without it, all changes count as old, and so does a snapshot without a newer object. The temporary snapshot of a backup can still be deleted, since a backup takes another.
Removing the snapshot only from the copy's own state was rejected: direct readers would still find it, and a recovery would revive it after a deletion that had succeeded.

**Test.** `TestPinnedClusterKeepsEarlierSnapshotsAndChanges`.

**Cost.** After a move or a reboot of all machines, `snapshot delete` of an earlier snapshot fails until `gc unpin`. A field in the system state.
