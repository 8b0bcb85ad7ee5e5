# A small voter could not store inherited entries

Found by a model-run check of the known bugs.

**Symptom.** A leader logged 240 MiB that it could not commit. The voter that returned had a disk of 300 MiB, and the range refused writes until the third voter returned.

**Cause.** Uncommitted entries are bounded by the smallest member's limit, but a restart forgets the limits, and an unknown one counted as infinite.

**Fix.** An unknown limit counts as 256 MiB, the smallest that can be set.

**Rejected.** Saving the limits would change a format, and a saved limit can be obsolete.

**Cost.** While a member has not been heard since the start, its ranges admit a second uncommitted entry only if the node has at most 16 MiB unapplied. A limit that is lowered afterwards is not covered.

**Test.** `TestUnknownDiskLimitBoundsTheUncommittedEntries`.
