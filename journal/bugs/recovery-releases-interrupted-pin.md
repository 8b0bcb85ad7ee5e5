# `recover range` released the pin of an interrupted `recover span`

Found by a model-run check of the operator's tools.

**Symptom.** A lost majority interrupted `recover span`. The runbook's `gc run` then dropped its point, and the span stayed half recovered.

**Cause.** There is one pin. `recover range` replaced it by its own, and released that.

**Fix.** The pin of `recover range` also holds the point of the command that it replaces, and that point is pinned again at its end. A repeated `recover cluster` finds its point in the same way.

A `recover span` of other keys released the pin too. It is now refused, unless it covers the unfinished span.

**Cost.** One more field in the system state. Spans must be recovered one at a time; before, a second command made the first one fail.

**Tests.** `TestRangeRecoveryKeepsThePointOfAnInterruptedSpanRecovery` and `TestRecoveryOfAnotherSpanKeepsThePointOfAnInterruptedOne` in `internal/operations/recovery`.
