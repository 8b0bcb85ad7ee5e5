# A `recover span` of a part of an interrupted one released its point

Found by a model-run check of the fixes to recovery.

**Symptom.** `recover span --prefix k` was interrupted, and `--prefix k05` then succeeded. The next cycle dropped the point, and 29 of 30 keys stayed deleted.

**Cause.** Any overlapping span with the same point could replace the pin. That exception let a command be repeated although the pin's only span also enclosed those of earlier commands.

**Fix.** The pin records the unfinished command's own span, and only a recovery that covers it may replace the pin.

**Cost.** One more field in the system state. An urgent part can be recovered first only after `recover abort`.

**Tests.** `TestRecoveryOfAnotherSpanKeepsThePointOfAnInterruptedOne` in `internal/operations/recovery`. `TestDelayedLoadDoesNotFollowRecoveryOfAnotherSpan` used the exception, and now inherits its span from an interrupted abort.
