# A complete backup lacked a key that was present throughout

Found by a model-run check of backups.

**Symptom.** A key under a retention rule was rewritten during a backup. Every get found it, and the restored cluster did not have it.

**Cause.** The backup uploaded all ranges and read their manifests later. An expiry in between removed the old value while the new one was only hot.

**Fix.** One call, `tiering.export_range`, seals, uploads and returns the manifest. The leader proposes no expiry meanwhile, and the call is repeated if its term or bounds change.
A span whose object was collected is exported again in the same way.

**Rejected.** Comparing `GenerationFloors` misses an expiry that leaves them unchanged. Repeating the upload after each expiry may never end under a short rule.

**Cost.** A range's expiry waits for a backup's upload of it, also during a bucket outage.

**Test.** `TestBackupHoldsKeyThatIsRewrittenWhileItsOldValueExpires`.
