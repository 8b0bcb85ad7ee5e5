# A delayed request pinned a point after `recover abort`

Found by a model-run check of delayed commands.

**Symptom.** `recover span` was interrupted while its first request was delayed. `recover abort` found no recovery and succeeded. The request then pinned the point, and `status` reported a recovery in progress. No data changed.

**Cause.** The abort raised the pin's sequence only if it found a pin.

**Fix.** It always raises it, as `restore --abort` does. The `recover` commands of earlier releases, which fence nothing, are refused.

**Cost.** One entry in the system range for each abort.

**Tests.** `TestDelayedPinDoesNotFollowAbort`, `TestPinOfEarlierReleaseIsRefused`.
