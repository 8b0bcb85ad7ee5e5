# One node without the bucket failed snapshot reads and `recover list`, if it was the first endpoint

**Found by** a model-run test of operators' commands under minority faults.

**How it showed.** `get --snapshot` took 10 to 20 s or failed, a scan returned 2 of 10 keys in 100 s, and `snapshot verify`, `recover list` and `recover span` exited with 3.

**Cause.** Each node method went to the first address, and waited there for its whole timeout. Some returned the outage as a final error.

**Fix.** `RegisterBucketMethod` marks the refusal of a node whose reads of the bucket fail, and sends it after a second once they keep failing. The router then avoids that node for 30 s. A method that used to fail in an outage of the whole bucket still does, after 30 s of attempts.
Refusing at once was rejected: the caches can answer, and a node learns of the bucket's return only by trying.

**Test.** `TestSnapshotReadsAvoidEndpointWithoutBucket`.

**Cost.** One more task for each such call. The first call after a link drops packets still waits until the node has noticed.
