# 65 merges gave a consumer a false gap

**Found by** a model-run check of clients' requests against the promises.

**How it showed.** Long after one restart that left a term gap, a span was split off and merged back 70 times. A cursor of 44 s ago got a gap that blamed a rollback of disks.

**Cause.** A merge advanced the right range's feed epoch with the left range's term. That was a Unix time, and a child of a split begins at term 5, so each merge recorded a fork. The 65th refuses every earlier position.

**Fix.** `PrepareMerge` records its term, and a merge adds a fork only if the left range has had a term gap since then.

**Test.** `TestMergesAfterEarlierTermGapCauseNoGap`.

**Cost.** A field in the log and the state, from cluster version 5.
