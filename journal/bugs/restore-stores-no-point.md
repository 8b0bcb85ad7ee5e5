# After a restore, `status` showed a current point that had no key

**Found by** a model-run check of the operator's commands.

**Symptom.** `status` put the cost of losing all disks at "0.0 hours of writes". `recover cluster` then exited with 0 and gave an empty cluster. The backup was unaffected.

**Cause.** The newest point was of the empty cluster, until the next cycle.

**Fix.** The command stores a point at its end. A failure only gives a warning, since a complete restore cannot be repeated.

**Test.** `TestRestoreStoresRecoveryPoint` in test.
