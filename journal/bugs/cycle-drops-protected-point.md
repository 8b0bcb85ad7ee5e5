# A cycle dropped a recovery point that the operator had just protected

**Found by** a model-run check of delayed commands.

**How it showed.** After a wrong deletion, `config set recovery_points=100` or `gc_paused=true` exited with 0, and `recover list` showed the needed point. A cycle in progress then dropped it.
A delayed attempt of an earlier `gc run --grace 0s` dropped all points in the same way.

**Cause.** A cycle took the number of kept points from the settings at its start. The full collection had an empty request, so nothing ordered it with later commands.

**Fix.** The entry that adds a point reads the settings when it is applied, and drops nothing during a pause. A full collection puts the command's ticket on that entry, so it drops points at most once, and never after a later command.
The summary is stored before that entry, so it lists all earlier points, and the publication record that follows lists the kept ones. `recover list` also omits what the system state has dropped.

**Rejected.** Refusing the entry after a change of the settings: the summary would stay as the newest in the bucket, for a point that the cluster does not know.

**Cost.** `gc run --grace 0s` repeats its cycle if another administrative command is accepted during its walk, and needs the command of the cluster's release. A cycle that is in progress at a pause still stores its point.

**Tests.** `TestRunningCycleKeepsProtectedPoint`, `TestListOmitsPointAsSoonAsItIsDropped` and `TestDelayedFullCollectionDropsNoLaterPoint` in internal/tiering/gc.
