# After a return to snapshots, the state kept points that the bucket lacked

Found by a model-run check of the record of abandoned points.

**Symptom.** `status` reported a recent recovery point while `recover list` was empty. `recover range` failed with "object not found", even with a current survivor.

**Cause.** The abandoned history had deleted the snapshots' points. Only a rebuild of the system range compared the state's points with the bucket.

**Fix.** The takeover that records the return checks each point's summary, and its command drops those that are absent.

**Cost.** One HEAD for each point in that takeover, and one field in the command.

**Test.** `TestSnapshotReturnDropsDeletedPoints` in `internal/operations/recovery`.
