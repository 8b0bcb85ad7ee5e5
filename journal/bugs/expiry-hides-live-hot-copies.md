# An expiry hid the hot copies of keys that had not expired

Found by a model-run check of the core.

**Symptom.** After a merge, or under two rules in one range, keys that were seconds old needed the bucket once another key had expired. They were unreadable in an outage, and their objects could not be rebuilt.

**Cause.** The floor covered the rule's whole span, and was at least the highest floor anywhere in the range.

**Fix.** Floors rise per key: in the spans of the removed references, and where no remaining reference has so low a generation.

**Rejected.** Raising them only in the removed spans would add a span for each table for ever, if keys follow time.

**Cost.** A few more spans in `GenerationFloors` after a merge.

**Tests.** `TestExpiryKeepsHotCopiesOfOtherKeys` in internal/tiering/retention, and `TestFloorsOfConsecutiveKeysDoNotAccumulate` in internal/replication/rangestate.
