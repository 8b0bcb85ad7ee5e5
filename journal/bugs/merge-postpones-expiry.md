# A merge stopped expiry until the next upload

Found by a model-run check of the core.

**Symptom.** After a merge, uploaded keys stayed one `upload_age` too long, and for all of a bucket outage.

**Cause.** An expiry hid hot copies with one generation floor for the rule's whole span. It did nothing while a pending generation there was lower, and a merge leaves one.

**Fix.** Each key's floor stops at its oldest pending generation. That hides all that was uploaded for the key, so an expiry never waits.

**Cost.** A flag in `ExpireData`; entries without it replay under the old rule.

**Tests.** `TestMergeDoesNotPostponeExpiry` in internal/tiering/retention, and `TestFloorStaysBelowPendingGeneration` in internal/replication/rangestate.
