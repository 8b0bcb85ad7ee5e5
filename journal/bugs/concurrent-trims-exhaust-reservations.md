# Concurrent snapshots still copied the parent's tables on a small disk

Found by a model-run check of the fixes of replication.

**Symptom.** With `disk_limit=512MiB`, a split of 64 MiB sent 351 MiB of snapshots, against 38 MiB with 20 GiB.

**Cause.** Each of up to eight trims reserved the parent's whole tables, and one that was refused sent those tables.

**Fix.** A refused trim waits while other trims hold reservations, for at most 16 s.

**Rejected.** Reserving only the child's share would rely on an estimate to keep the disk limit.

**Cost.** On a small disk, trims run in turn. Without optional space for the parent's tables even once, a snapshot still sends them whole.

**Test.** `TestConcurrentMovesAfterASplitWaitForTrimSpace`.
