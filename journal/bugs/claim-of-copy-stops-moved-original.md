# After a copy's claim and a move, an original node exited as a copy

Found by a model-run test on real processes.

**Symptom.** A copy of node 1 with the same address and path stored a claim. The originals served on, and were stopped and moved within seconds. Node 1 took the claim for a run of its old directory, and exited.

**Cause.** Only a later token that records a lease of the original made the claim void, which takes about 4 s.

**Fix.** At a graceful stop, a node that is the owner and has a lease lists its claims, and counts those of later starts as its own.

**Rejected.** A directory ID in the claim is copied with the directory.

**Cost.** One listing beside the record of the shutdown. After a crash within those seconds and a move, the node still stops and keeps its files: neither the bucket nor the directory then shows which of the two runs was later.

**Why the crash has no safe fix.** Take two executions. In the first, an identical copy stores a claim, and the originals crash before any of them has read it. In the second, the originals crash at the same instant and are copied, and the old directory then starts, stores the claim, and acknowledges a write that its copy lacks.
The moved directories and the bucket have the same bytes in both, since an identical copy has the old directory's inputs. The node must stop in the second. Listing the claims more often would shorten the interval at the cost of a request for each node, and not close it (`TestKnownIssueClaimOfCopyStopsMoveAfterCrash`).

**Test.** `TestClaimOfIdenticalCopyDoesNotStopImmediateMove`.

A second model checked the argument about the crash, and found no way around it.
