# A server that ignored conditional PUTs was accepted

Found by a model-run review, with a proxy that dropped `If-Match` and `If-None-Match`.

**Symptom.** `status` was healthy. One PUT got a 500, its retry was verified and evicted, and the first attempt then landed truncated: 30 of 30 keys were unreadable. The ownership token, the fences and the catalogs of backups rest on the same headers.

**Cause.** Nothing tested them.

**Fix.** `objstore.S3` sends no conditional PUT before the server has refused one of each kind on a probe object. The test is in the store, since `peer` and `ownership` bypass the client, and six commands build their own. It is repeated in the background every 30 s while the process writes. An upload with a failed attempt repeats it before it returns, since only such an attempt can land late.

**Rejected.**

- A test at start only: a start must not wait for the bucket (I5), and a proxy can change later.
- Stopping a restarted node: its data in that bucket would be unreadable, and could not be moved. Only a first start fails.
- A test without an object, by `If-Match` on an absent name: it says nothing about `If-None-Match`, and a server may compare only existing objects.
- Deleting the probe: between two PUTs of another process, that looks like an ignored condition.
- Waiting for each periodic test: it would triple the latency of a token's renewal, whose timeout is 3 s.

**Limit.** A server that stops enforcing the headers after the test, and before a failed attempt lands, still replaces the object.

**Cost.** Two refused PUTs every 30 s for each process that writes, and two for each retried upload.

**Tests.** `TestIgnoredConditionStopsConditionalPuts`, `TestRetriedUploadRepeatsConditionCheck`, `TestPeriodicCheckFollowsServerChanges`, `TestEachShardMustEnforceConditions`, `TestIgnoredConditionsStopOnlyFirstStart`.
