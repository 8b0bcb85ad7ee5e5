# `range compact` never finished while keys expired

Found by a model-run check of storage.

**Symptom.** Beside a trickle of keys under a 10 s rule, a compaction of 60 MB wrote 549 MB and timed out.

**Cause.** An expiry removed an input of a later step, that step was refused, and the retry planned the whole range again.

**Fix.** The leader remembers where the refused step began, and the retry of the same command plans only the rest. Its steps also end with each rule's span, so that the expiry of other keys cannot refuse them.

**Rejected.** Planning anew at every step would chase new uploads. Committing an edit without its expired groups is unsafe, since a newer group may have dropped a tombstone.

**Limit.** A step is still repeated if its own inputs expire while it runs. A new leader starts from the beginning.

**Cost.** None without a refusal.

**Test.** `TestRequestedCompactionFinishesWhileKeysExpire` in internal/tiering.
