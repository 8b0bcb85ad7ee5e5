# A throttle after a healthy period failed pipelines and `MGET`s

Found by a model-run check of the batch fixes. The last release has it too.

**Symptom.** Three nodes forwarded nine batches of 800 cold keys to one leader, and the bucket then throttled to 200 requests a second. Some reads failed after 10 s, although the bucket served throughout.

**Cause.** Each node's window had grown to 512, so the leader had about 1,500 reads queued. A read's timeout was renewed by the successes of its lane only until it started.

**Fix.** A RESP read that fails in the bucket lane is queued again if that lane has had a success since its start and within 2 s.

**Still open.** A single `GET` has no other reads that show progress, and can time out in that queue until the windows have shrunk ([attempts](sudden-throttle-fails-single-reads.md)).

**Cost.** An unreadable key among cold keys that keep being served fails only after those.

**Test.** `TestReadThatTimesOutWhileItsLaneIsServedIsRepeated`.
