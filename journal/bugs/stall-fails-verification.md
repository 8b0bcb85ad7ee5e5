# A short stall failed `verify`

**Found by** process-level tests whose nodes were paused at random for up to 1.5 s.

**Symptom.** `verify` exited with 3 and "the node is down" for a node that had been silent for half a second. The operator had to repeat the whole run.

**Cause.** A comparison skipped a suspected node at once, and its three attempts followed each other within milliseconds.

**Fix.** Comparisons wait until the node has been suspected for 5 s. A dead node costs each leader that time once, not once per range.

**Test.** `TestShortPauseLeavesNoReplicaUnchecked`.
