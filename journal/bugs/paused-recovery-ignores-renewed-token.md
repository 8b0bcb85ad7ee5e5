# A paused `recover range` replaced a system majority that had returned

**Found by** a model's reading of [the checks after a pause](paused-recovery-replaces-healthy-ranges.md), and then on real processes.

**Symptom.** The command blocked on its output after it had watched the token. The lost majority returned where it reached the bucket but not the survivor, and acknowledged writes. The command continued, and those writes were lost.

**Cause.** The survivor checked only that the lost nodes did not answer it. The token was not part of the survey's condition.

**Fix.** The condition carries the observed owner record. One survivor compares it with the bucket before any is fenced, and again before it creates the system range. The others do not, since they may lack the bucket. Nodes of earlier releases ignore the field.

**Limit.** A majority that has just restarted serves for some seconds before its first renewal. A run in which the command continued right after those first writes still lost them, as an unpaused command would. Another wait would only move that window; closing it needs a renewal before each start, which a bucket outage would block. That overlooked the [claims](recovery-ignores-claims.md).

**Cost.** Two more reads of the owner record, and up to 2 s with several survivors.

**Test.** `TestPausedRangeRecoveryRechecksOwnershipToken` in internal/operations/recovery.
