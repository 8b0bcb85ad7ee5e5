# `recover range` found nothing lost, while a range had no quorum

Found by a model-run check of recovery.

**Symptom.** A range had moved away from two survivors, one of which was down and kept the old descriptor. Its new nodes were lost. The command printed `Every range has a majority`, and the range never had a leader again.

**Cause.** A voter counted if its node answered, although that node had destroyed the replica.

**Fix.** Nodes report their tombstones, and a voter with one does not count. If that takes a quorum from a descriptor, the replicas are listed again, so that a range that has just moved shows its new descriptor.

**Rejected.** Counting only the voters that report a replica. A voter without data reports none but votes, so its range would be rebuilt while it serves.

**Cost.** Each node's list includes its tombstones, about 10 bytes each.

**Test.** `TestRemovedReplicaDoesNotCountTowardsAMajority` in `internal/operations/recovery`.
