# Cold data moved to a copy of the bucket

Found by model-run checks of object storage and of the known bugs.

**Symptom.** A node whose endpoint led to a copy of the bucket compacted into it. Back on the real bucket, up to all keys were unreadable.

**Cause.** Buckets were compared once after a start, never on the system leader, and only automatic compactions waited for the result.

**Fix.** Every verified upload is confirmed by other nodes, which look for that object in their own bucket. One other node must find it, and any witness that has the label without the object has a veto.
A denial starts a probe with a fresh object, which stops the node's uploads until it passes. A collection first stores a recovery point, so it is covered too.

[A later fix](failed-witnesses-stall-uploads.md) replaced the choice of witnesses.

**Rejected.** A periodic comparison of tokens leaves a window, and makes the idle request rate grow with the cluster. Random witnesses would let two halves of a cluster each confirm their own bucket.
The first version had no veto, so two of three nodes on a copy still committed there.

**Cost.** Two or three HEADs and one round trip for each object. One of the first three members on a copy stops all uploads until it is corrected or stopped.
Uploads need two members that reach the bucket, unless the cluster has only one. Compactions no longer wait for a renewal of the token.

**Tests.** `TestNothingIsCommittedOrCollectedInCopyOfBucket`, `TestMajorityWithCopyOfBucketCommitsNothing`, `TestUploadsContinueWhileFirstMembersLackBucket`.
