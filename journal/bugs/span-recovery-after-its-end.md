# `recover span` took effect after it had succeeded or was aborted

Found by model-run checks of recovery and of delayed commands.

**Symptom.** A leader that was reading the point from a slow bucket returned its span to the point after `recover abort`, or after the command had succeeded
through another attempt. Acknowledged writes were undone.

**Cause.** A leader reads its range's `RecoveryCount`, confirms the pin, reads the point and commits. Releasing the pin changed only the system range, so nothing refused that commit.

**Fix.** The pin records `UnfencedSpan`. Its release is followed by a `Fence` entry in each range of that span, which raises `RecoveryCount`; only then is the span cleared.
An attempt that confirmed the pin has an older count, and a later one finds no pin. A new pin inherits the span, so whichever command ends next fences it.

**Rejected.** Confirming the pin again after the read only shortens the interval. Fencing before each new pin would block `recover range`, whose ranges have no quorum.

**Cost.** One entry per range and one more in the system range. `recover span` and `recover abort` exit with 4 while a range of the span has no quorum.

**Tests.** `internal/operations/recovery/delayed_load_test.go`.
