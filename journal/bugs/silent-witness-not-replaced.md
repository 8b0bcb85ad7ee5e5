# A silent witness was not replaced, and a compaction committed to a copy

Found by a model-run check of [the handling of failed witnesses](failed-witnesses-stall-uploads.md).

**Symptom.** Of seven nodes, two used a copy of the bucket and the third had no bucket. A compaction was committed although four healthy nodes reached the original, where all keys were then unreadable.

**Cause.** Members that share no range with the uploader were asked only while nobody had confirmed. The second node on the copy confirmed before the third was overdue.

**Fix.** The uploader asks further members until it has three answers or has asked all.

**Cost.** Each stopped member that is asked as a replacement can delay uploads once by 5 s.

**Still open.** An objection takes two requests, whose first attempts end after 2 s, and is awaited for 5 s. So it can be late from about 2 s for each request. A longer wait only moves that limit, and an unlimited one stops all uploads with one node's bucket.

**Tests.** `TestSilentWitnessIsReplacedAfterConfirmation`; `TestKnownIssueSlowVetoIsIgnored` is expected to fail.
