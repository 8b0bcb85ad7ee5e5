# A full node that is far behind blocks the restart that replaces a revoked S3 key (open)

Found by a model-run check of the operator's tools, as a lead, and reproduced in simulated time.

**Symptom.** The key is revoked, one node fills up, and the other two accept writes that it cannot store. `node wait-ready` then fails until uploads resume, which needs the restart. Restarting the full node first does not help: it then stays in its catch-up.

**Cause.** Only a leader's upload frees the space, the lagging node cannot lead, and both possible leaders read a new key only at their start.

**Why it stays.** `wait-ready` promises that any one node may stop. Here the stop of either current replica leaves the range without a majority that can commit, so no order of restarts avoids an outage, and the refusal is true. Passing would end writes in flight as unknown without telling the operator. Reloading keys in a running node would remove the need, and is a new feature.

**Way out.** Give the full node more space, or restart the nodes one at a time without `wait-ready` and accept the pause. The runbook says so.

**Test.** `TestKnownIssueLaggingFullNodeBlocksKeyRotation`, expected to fail.
