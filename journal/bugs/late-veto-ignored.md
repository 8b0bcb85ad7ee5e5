# A late veto did not stop a compaction into a copy of the bucket

Found by a model-run check of [the confirmation of uploads](cold-data-moves-to-bucket-copy.md).

**Symptom.** Two of three nodes used a copy, and the original took 70 ms for a request. A compaction was committed, and all keys were unreadable on the original.

**Cause.** The uploader waited only 100 ms after a majority, and a veto takes two requests.

**Fix.** It waits for every witness that is neither suspected nor [overdue](failed-witnesses-stall-uploads.md). A veto that takes over 5 s counts as an outage of that node's bucket, and stops only later uploads.

**Cost.** An upload takes as long as the HEAD of its slowest witness, up to 5 s.

**Test.** `TestSlowVetoPreventsCompaction`.
