# A removed system majority serves while it lacks the bucket (a limit of the fault model)

Found by a model-run check of the known bugs.

**Symptom.** Nodes 1 and 2 are cut off from node 3 and the bucket, and `recover range` removes them. They give stale reads and acknowledged writes that are lost.

**Cause.** The system range's majority grants leases during an outage.

**No fix.** Execution A: node 3 crashes, and the bucket is down. Execution B: nodes 1 and 2 lose their links to both, and an operator recovers on node 3. Nodes 1 and 2 receive the same messages and errors, for any length of time.
In A they must serve: a minority may crash, and writes continue in an outage up to the disk limit. In B they must not: acknowledged writes survive, and reads are linearizable.
Node 3 cannot refuse the recovery either. It sees the same as in execution C, where nodes 1 and 2 are destroyed and `recover range` must succeed.

**A 403 is the same.** In A the credentials have expired, which the runbook treats as an outage, and in B only those of nodes 1 and 2 have. The answers are equal, and hold nothing that a recovery could have written.

**Considered.** A limit on the time without the bucket, which the recovery would wait out, refuses writes below the disk limit. Leases from all nodes make one crash stop the cluster in an outage.

**What is built.** The handshake names the removed nodes and the number of rebuilds. A router that has reached a survivor closes its connections to replaced nodes and refuses new ones, at no cost for a request. Other clients stay unprotected.

**What was fixed.** These answers now show the fence: [slow ones](slow-bucket-hides-fence.md), [corrupt bodies, and listings while GETs fail](fence-read-late-after-outage.md) [or hang](fences-listed-after-silent-get.md).

**Test.** `TestFaultModelLimitRemovedMajorityServesWithoutBucket`.
