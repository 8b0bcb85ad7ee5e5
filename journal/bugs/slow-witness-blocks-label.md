# A slow witness kept a new cluster without a label

**Found by** a model-run reading of [the wait for all votes](move-drops-held-upload.md), and shown by a test in the simulated cluster.

**Symptom.** One of three nodes needed 7 s for each HEAD of a label. A minute after `init`, the cluster had none.

**Cause.** The label's upload awaits votes, which can take 30 s, but each attempt ended after 10 s.

**Fix.** It gets a minute, as other uploads do.

**Cost.** A cluster that is created in an outage logs `cannot confirm that the bucket is the cluster's` later, and less often.

**Test.** `TestNewClusterWithSlowWitnessGetsLabel`.
