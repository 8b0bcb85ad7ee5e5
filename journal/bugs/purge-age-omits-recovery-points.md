# Removed values outlasted `purge_age`

Found by a model-run comparison of the documents: the setting's help promises `purge_age`, and the table of bounds added the time for the upload and the recovery points.

**Symptom.** With `purge_age=32s`, cycles of 1 s and 8 recovery points, a deleted value was in the bucket after 32 s. The defaults hid it, because the schedule's spare sixteenth exceeds the 35 hours.

**Fix.** The schedule subtracts that time first.

**Remainder.** It keeps at least half of `purge_age`, so a value under 70 hours, with other defaults, is still exceeded. Recovery points must keep their objects for 29 hours, and a schedule of no cycles would rewrite all cold data continuously. Refusing such a value would refuse settings that every release has accepted, and dropping the points early would take away recoveries. `TestKnownIssueShortPurgeAgeIsExceeded` is expected to fail.

**Cost.** With the defaults a rewrite is due 0.8% sooner.

**Test.** `TestRemovedValuesLeaveBucketWithinPurgeAge`, which no longer allows the extra time.

The same comparison found that a comment of the API omitted the denial of a batch. The comment was corrected: refusing a whole batch for one missing right is documented, and programs rely on it.
