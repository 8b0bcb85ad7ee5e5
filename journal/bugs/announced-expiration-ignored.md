# A lifecycle rule deleted all cold data without a warning

Found by a model-run review, with a proxy that added `x-amz-expiration`.

**Symptom.** `status`, `gc run` and `verify` passed and the nodes evicted, although every response announced the deletion.

**Cause.** Nothing read the header.

**Fix.** Every HEAD through the client records it. Uploads and evictions send one anyway. For an idle cluster, the system leader examines the smallest and the largest object of up to 64 local manifests every 30 s, and each collection those of the whole cluster, since a rule can filter by size. An announcement is a critical problem, blocks eviction and moves without hot copies, and fails the checking commands. `verify` now sends a HEAD where it read an object's last byte. Backups check each of their objects.

**Wrong guess.** That the header always means a deletion. Directory buckets send `NotImplemented`. Ceph announced rules for noncurrent versions on current ones (its pull request 69642), and the manual recommends exactly such a rule. So for a versioned object the store reads the bucket's rules, and ignores the header if they have the named rule and none that can expire this object.

**Rejected.**

- Reading the rules only: that needs a further permission, and an evaluation of tags and sizes.
- Recording the finding in the system state: a node would evict until it has learned of it, and the format would change.
- Refusing uploads and backups: an object that expires later is better than none.
- Accepting a rule that is longer than the retention: keys without retention, and objects that backups share, have no bounded age.

**Limit.** Directory buckets announce nothing, and no server a transition to an archive.

**Tests.** `TestRuleForExistingObjectsIsReportedByIdleCluster`, `TestAnnouncedExpirationStopsEviction`, `TestRuleForExpendableObjectsIsNotReported`, `TestRuleForAnotherClusterIsNotReported`, `TestRuleForNoncurrentVersionsAnnouncesNoExpiration`, `TestLifecycleRuleFailsCreateAndVerify`.

MinIO of 2025-01-20 gave the expected results for a backup under an expiring rule, with and without versioning, and under a rule for noncurrent versions only. No Amazon S3 or Ceph was run.
