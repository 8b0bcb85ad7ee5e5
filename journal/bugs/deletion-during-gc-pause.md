# Objects were deleted during `gc_paused`

Found by model-run checks of object storage and of administrative commands.

**Symptom.** A throttled deletion was retried, and succeeded 20 s after the pause had been set. A deposed system leader deleted after a pause that its successor had accepted.

**Cause.** The setting was read from the node's own copy of the system state, once for each batch. The ownership token was also renewed outside the retries.

**Fix.** Each attempt renews the token, and the current system leader's answer carries the setting.

**Limit.** A request that was sent before the pause can still land.

**Cost.** One renewal for each retried deletion.

**Test.** `TestDeletionIsNotRetriedAfterGCPause`.
