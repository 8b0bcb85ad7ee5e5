# Failed witnesses stalled the uploads of healthy ranges

Found by a model-run check of [the confirmation of uploads](cold-data-moves-to-bucket-copy.md), which had caused it.

**Symptom.** With nodes 1 and 2 stopped, or cut off from the bucket, every upload of other nodes took 15 s, and writes reached the disk limit. With half of the nodes affected, none succeeded.

**Cause.** Each upload waited anew for the same witnesses, since a node that shares no range is never suspected, and one without the bucket is alive. The fallback needed a majority of all nodes.

**Fix.** A witness with a request older than 5 s is overdue: it is asked, but not awaited, and the next member replaces it. Replicas of the uploader's ranges come first. One confirmation by another node suffices.

**Rejected.** Confirming only evictions, compactions and deletions. Each replica evicts by itself, so it would need the verdict for every table, and the same witnesses would then fill the disks.

**Still open.** A node that alone reaches the bucket uploads nothing: it cannot be told from a node on a copy during an outage of the original. Writes continue up to the disk limit, as in any outage.

**Cost.** Uploads wait 5 s after a witness fails. Two nodes on a copy now commit there if no witness reaches the original; before, that took two of the first three members, or a majority.

**Tests.** `TestStoppedWitnessesDelayOnlyFirstUpload`, `TestWitnessesWithoutBucketDelayOnlyFirstUpload`; `TestKnownIssueOnlyNodeWithBucketUploadsNothing` is expected to fail.
