# A recovery point took a range's first response over its second

**Found by** a model-run reading of [the wait for slow uploads](slow-upload-omits-range-deletion.md), which had caused it.

**Symptom.** In a simulated cluster, a range split while the cycle awaited its upload, and the left half lost its quorum. The right half uploaded a deletion and answered again, but `recover span` from that point brought the key back.

**Cause.** The first response stood in for the left half with its whole span, and a point gives each key to the entry that starts first.

**Fix.** The point takes from the first response only the keys that no second response covers. The references of both still count for the collection.

**Test.** `TestPointPrefersSecondResponseOfSplitRange`.
