# `recover cluster` made the target's own snapshots unreadable

Found by a model-run test on real processes.

**Symptom.** A cluster took a snapshot, was emptied, and recovered another. Each read of the snapshot then failed with `object not found`.

**Cause.** The adoption assigns all epochs up to the target's own to the source cluster, and so renames the objects of the target's snapshots. The test for an empty cluster looked only at keys.

**Fix.** The command refuses a target that has or is creating a snapshot. It checks again once the cluster is out of service, when no attempt can begin, and returns it to service then.

**Rejected.** Resolving names by the snapshot's own index would also have to cover the cold reader, the collector, and two snapshots of one name, for a target that the runbook says to leave unwritten.

**Cost.** Such a target must delete its snapshots first.

**Test.** `TestClusterRecoveryRefusesTargetWithSnapshot`.
