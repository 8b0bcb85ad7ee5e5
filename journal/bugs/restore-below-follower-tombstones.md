# Restored keys vanished when a follower with old tombstones became leader

Found by a model-run check of backups.

**Symptom.** The target's keys had been deleted, and one node was down. `restore` exited with 0; once that node led, none of 200 restored keys was found.

**Cause.** Only the leader was checked for hot data, and eviction is local to a replica. `LoadManifest` put the runs below the follower's uploaded tombstones.

**Fix.** `LoadManifest` with `ReplacesHotData` deletes the hot data of its span on every replica. A range is empty if it has no run and nothing to upload,
so a restore needs no eviction and no longer fails for a node that is down, or for a new leader's uploaded tombstones.

**Rejected.** Asking every replica for its hot bytes makes a restore wait for each node.

**Cost.** One field in the entry. Entries without it replay as before.

**Test.** `TestRestoreDeletesTombstonesOfEveryReplica`.
