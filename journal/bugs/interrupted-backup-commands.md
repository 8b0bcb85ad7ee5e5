# Interrupted or refused backup commands ended wrongly

Found by a model-run check of backups.

**Symptom.** `restore --backup CLUSTER_ID` did not continue once the source had taken another backup. An interrupted `backup expire` exited with 3, "no effect", after it had deleted backups.
`restore --with-settings` of five replicas into three nodes failed and left the cluster refusing requests.

**Cause.** The cluster ID was resolved to its newest backup before the interrupted one was considered. Commands without a cluster tracked no effects. The settings were first checked when they were set.

**Fix.** A cluster ID selects the interrupted backup if that is the cluster's. `backup expire` exits with 4 once it has begun to change the location. The settings are checked before the restore begins.

**Cost.** One more read of a summary.

**Tests.** `TestRestoreByClusterIDContinuesAfterAnotherBackup`, `TestExpiryThatFailsAfterADeletionHasUnknownOutcome`, `TestUnusableSettingsLeaveTheClusterInService`.
