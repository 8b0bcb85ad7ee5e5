# A large RESP pipeline stalled and lost its replies

Found by a model-run check of the known issues.

**Symptom.** A client sent 20,000 pairs of `SET` and `GET` of 1 KiB before it read. After 30 s its connection was reset, with about 4,450 writes executed and 122 answered.

**Cause.** The session read nothing while a write blocked, and the client read nothing while its write blocked.

**Fix.** Once a write has blocked for 20 ms, the input of an authenticated connection is read into a backlog, without being executed. Arriving input renews the timeout of the write.

**Rejected.** Buffering replies instead needs far more memory for reads. Sharing the budget of large commands would let one backlog block them.

**Cost.** A timer for each write. The backlogs of a node have a sixteenth of its memory limit, at most 256 MiB, and a longer pipeline is [refused](pipeline-above-backlog-stalls.md).

**Test.** `TestClientMaySendAWholePipelineBeforeItReads`.
