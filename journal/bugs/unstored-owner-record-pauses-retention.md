# A new cluster took a restart for a return to snapshots, and paused its retention rules

**Found by** seed 200011 of the simulator, at `15edbbe`. A model-run check of recovery had named it as a lead.

**How it showed.** All nodes crashed in the cluster's first second, and no key expired afterwards.

**Cause.** A takeover inferred a return to snapshots from a state with tokens and a bucket without an owner record.
A token is committed before it is stored, so a cluster whose first PUT never succeeded looks the same.

**Fix.** The system state has `IsFirstRecordPending`, which is set before the first token and cleared after the first accepted PUT.
States of earlier releases lack it, and count as having stored a record.

**Limit.** Snapshots from before the first stored record are not recognized at a return.

**Cost.** Two more entries of the system range in a cluster's life.

**Test.** `TestRestartBeforeFirstOwnerRecordIsNoSnapshotReturn` in internal/cluster/ownership.
