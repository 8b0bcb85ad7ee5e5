# A node's delayed report undid `bucket accept`

Found by a model-run classification of the fences of all methods.

**Symptom.** An attempt of `ownership.change_bucket` that arrived after `bucket accept` marked the bucket as rolled back again, which stops uploads and eviction, or permitted again an endpoint that the operator had just excluded, which may lead to a copy of the bucket. That breaks I17.

**Cause.** The operator's command had a ticket. The nodes' reports named nothing that it changes.

**Fix.** From cluster version 6 the system state counts the acceptances. A report names the count that its node has read, and has no effect after another; the node then probes again.

**Rejected.** A ticket for the reports: all nodes send one when a cluster starts, and would supersede each other's tickets and the operator's.

**Test.** `TestDelayedBucketChangeDoesNotUndoAcceptance`.
