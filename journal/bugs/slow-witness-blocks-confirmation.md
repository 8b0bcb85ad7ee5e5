# A witness with slow syncs left a rebooted node unconfirmed

**Found by** a model-run check of the core, on real processes with slow disks.

**How it showed.** One node of five had syncs of 2.2 s, and another lost power and returned. Some ranges served nothing for 27 s to over a minute, and the log suggested `node confirm-disk`. The release was not affected.

**Cause.** A witness syncs its WAL before it gives evidence for a floor, which takes up to two syncs. The call had 2 s, and each retry began a new wait.

**Fix.** The call also gets twice the sync latency that the witness reports in its heartbeats. The evidence and its rules are the same.

**Cost.** A call to a slow witness that then fails ends after up to 8 s.

**Test.** `TestRebootedNodeGetsEvidenceFromSlowWitnesses` in internal/replication/multiraft.
