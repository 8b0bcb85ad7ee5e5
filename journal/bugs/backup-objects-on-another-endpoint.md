# With several endpoints, a backup's objects landed outside its location

Found by a model-run check of backups.

**Symptom.** The nodes had two endpoints, and the location was on one. `backup create` exited with 0, and half of the objects were on the other.

**Cause.** A node proved the location by one file, which a sharded store looks up on one endpoint. The command trusted the nodes' answers.

**Fix.** Nodes copy nothing if they or the command have several endpoints. The command also compares the location's listing with the catalog before it writes the summary.

**Rejected.** The listing alone. If the command has the endpoints and the nodes one of them, the merged listing shows objects that no read finds.

**Cost.** One more listing. With several endpoints, all data passes through the command.

**Tests.** `TestNodesCopyNothingIfOnlyOneSideIsSharded`, `TestBackupFailsIfACopiedObjectIsMissing`.
