# `recover range` removed a running node that had once started without its disk

Found by a model-run check of the operator's tools.

**Symptom.** A node started on an empty directory, and its ID became `replaced`. The two other voters were lost, and the node returned with its disk. The command said that it did not answer, and lost all writes since the point.

**Cause.** The survey skipped replaced nodes. Only a system leader reinstates one, and there was none.

**Fix.** The survey also calls a replaced node's address, and counts that node as a survivor if it answers under its old ID. A rebuilt system range makes it active again.
A node now always tells a client its own address, since no list of members has that of a replaced one.

**Cost.** None.

**Test.** `TestReplacedNodeWhoseDiskHasReturnedIsUsed` in `internal/operations/recovery`.
