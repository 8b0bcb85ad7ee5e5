# A full node that was far behind blocked the restart that replaces a revoked S3 key

Found by a model-run check of the operator's tools, as a lead, and reproduced in simulated time.

**Symptom.** The key is revoked, one node fills up, and the other two accept writes that it cannot store. `node wait-ready` then failed until uploads resumed, which needs the restart. Restarting the full node first did not help: it then stayed in its catch-up.

**Cause.** Only a leader's upload frees the space, the lagging node cannot lead, and both possible leaders read a new key only at their start. [An earlier fix](full-disk-blocks-key-rotation.md) excused the full disk, but not the lag that follows from it.

**Fix.** A range's lag does not count if its lagging voters are a full minority, all voters are up, and the bucket rejects the settings of one. The command and the coordinator share that rule.
A restarted node that stays full no longer reports its own catch-up, so that the coordinator decides. In an outage it still fails that node's probe.

**Wrong guess.** The bug was first left open, on the argument that a restart would pause the range and end writes as unknown. The test shows neither: the lagging voter still confirms the leader's reads, and writes get `ErrDiskLimit`, as beside a full voter that is current.

**Cost.** While one of the two current nodes restarts, the range refuses writes, and its newest data is on one running node.

**Tests.** `TestLaggingFullNodeDoesNotBlockTheRestartThatReplacesARevokedKey` does the rolling restart in two orders under checked puts and gets. `TestLaggingFullNodeBlocksRestartsInAnOutage` is its control.
