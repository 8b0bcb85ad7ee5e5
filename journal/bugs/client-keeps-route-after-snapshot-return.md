# A running client never reached some keys after a return to snapshots

Found by model-run checks of recovery and of the clients.

**Symptom.** A range split after the snapshots. After the return to them, a client that had kept running got `wrong range` for the child's keys until its deadline.
A directed test found two more forms: a merge after the snapshots, and a range deletion that was repeated without end, since it named an epoch that the range no longer had.

**Cause.** The route cache never replaced a route by one of a lower epoch, and the cluster ID had not changed.

**Fix.** A client takes the route of a `wrong range` refusal whatever its version, once the operation has failed for a second. It does so at once if a range applies a deletion at a lower epoch than the cached one.
Nodes keep the strict rule: their directories return with their disks, and prove removals.

**Cost.** During an outage, a lagging node's hint can replace newer routes in a client, which then learns them again by redirects.

**Test.** `TestRunningClientFollowsAReturnToSnapshots` in `internal/operations/recovery`.
