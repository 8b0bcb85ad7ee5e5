# A restore or cluster recovery revived the certificates of deleted users

Found by a model-run check of the operator's tools.

**Symptom.** A user was deleted before the backup or recovery point. After `restore --with-users` or `recover cluster`, a new user of that name could be used with the old certificate.

**Cause.** Only the users were adopted, and a backup did not hold the revocations of deleted ones.

**Fix.** The summary holds the revocations, and both commands adopt them with one entry, which also applies them to users of those names that the target already has.

**Rejected.** Replaying each as a deletion would delete such a user. Adopting them before the users would apply the nameless revocation to all of them.

**Cost.** One field in the summary and one in the entry. Backups of earlier releases lack the revocations; recovery points of `f6a8410` have them.

**Test.** `TestCertificatesOfDeletedUsersStayRevoked`.
