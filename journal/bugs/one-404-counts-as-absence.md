# One 404 counted as proof that an object is absent

**Found by** a model-run comparison with Amazon's documentation, which allows intermittent 404 responses for new objects in the 15 minutes after versioning is enabled.

**Symptom.** With a 404 for a tenth of those requests, uploads failed with `different copies of the bucket`. By the code, the same response also failed a cold get as damage, started a repair, and made a recovery skip an object.

**Cause.** `objstore.Client` returned the first `ErrNotFound`.

**Fix.** `Client.Read` and `Client.GetAttributes` need six consecutive misses, so every caller has the fix. The repetitions end after a quarter of the caller's time, which keeps the veto of a slow witness within its 30 s.

**Rejected.** Repeating only in a bucket that reports version IDs: a 404 reports none, and a node may not have read a new object yet. A delay between the requests: absent objects are ordinary at a node's start.

**Cost.** Five more requests for each object that is absent.
A backup meets many, since it pins nothing. It read each four times, so beside eager collection its rounds grew until `TestBackupUnderLoadRestoresIntoNewCluster` timed out: 163 s against 38 and 43 s.
Confirming only one of those reads still gave 64 to 156 s. A backup now confirms an absence only if a later manifest still names the object: 43 to 79 s in four concurrent runs.

**Open.** Six misses in a row, or one on a bucket that needs a quarter of the timeout for it, still count. A false veto ends at the next probe. Reads that bypass `Client`, such as those of a starting node, take the first 404.

**Test.** `TestTransient404FailsNoUploadAndNoRead` in internal/cluster/ownership.
