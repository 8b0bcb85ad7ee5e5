# A former owner of a Kafka partition could undo a correction

**Found by** a model-run check that compared the sink's lease with the source of Kafka's group coordinator. No release had it.

**How it showed.** A sink kept writing after its partition had moved, and left an original report in place of its correction.

**Cause.** The lease assumed that a heartbeat without an error proves membership. A coordinator that is loading the group answers every heartbeat so, even that of an expelled member. Heartbeats are not replicated either, so a broker that is cut off from its cluster goes on answering them.

**Fix.** A write's deadline also ends within nine tenths of the session timeout after the start of a successful commit. A commit is checked against the members and replicated, so every later coordinator starts its timers after it. A partition with queued records commits even an unchanged offset. The heartbeat stays, because a commit also succeeds during a rebalance.
The first write after an idle period waits for one commit, and a sink whose commits fail now pauses instead of running ahead of its offsets without a limit.

**Test.** `TestSinkOfADeposedCoordinatorCannotUndoACorrection`.
