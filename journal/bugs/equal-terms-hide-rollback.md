# Equal terms hid the conflict after an undetected rollback

**Found by** random leadership transfers before an [undetected rollback](rollback-without-witness.md). Of 80 seeds with lost splits, 21 left keys unavailable, and 19 of those logged diverged replicas.

**How it showed.** The lost history and the later one each held an election, and so used the same term. The returning witness's log matched the leader's by index and term, although the entries differed.
No replica exported anything. Once the witness led, reads lacked writes that followed the rollback. With more lost elections, the witness won, and the later writes were exported and discarded.

**Fix.** A replica whose disk the voters have not confirmed raises its term to the logical clock's Unix time in milliseconds before its first message (`replica/term_gap.go`).
Every majority without a witness contains such a replica, so all later entries have higher terms than the lost ones, and the existing comparison of terms finds the conflict. No format changes.
An earlier note rejected a gap because floors rely on a candidate raising its term by one. That was wrong: a voter durably enters the candidate's term before it grants a pre-vote, whatever the distance.

| Rejected option | Reason |
|---|---|
| A fixed gap | The usual way to copy a disk is to stop the node and start it again, so the lost log has the same gap |
| A random gap, or a random ID in each term's first entry | It separates the logs but does not order them, so the witness can still win |
| The witness discards its replicas once it has retired the restored node | It learns nothing if that node is down, or if it had saved no later position |
| A gap whenever a replica has lost its quorum | A node that returns from a partition would depose healthy leaders |
| Seconds, to stay within 32 bits | A burst of elections overtakes the clock |

**Cost.** The range had no quorum without the restarted node, so it needed an election anyway. A candidate that a gap rejects campaigns again at the next tick. Such a term takes six bytes as a `uvarint`.
A rebuilt system range started at `rebuildCount << 32`, which a gap exceeds, and now starts at `rebuildCount << 44`.

**A wrong clock stays a limit.** Two boots from one copy, with disjoint peers and no bucket, share nothing but the clock. Let one have a clock that is ahead, and let the restored node be down when the two peers meet.
Their logs are the same whichever boot came first, so any rule keeps the same log in both runs, and in one of them that is the earlier. The other log is exported.
Distrusting a term from the future was considered: it only moves the loss to the run in which the second boot has the wrong clock.
While the restored node runs, its disk does show which log is later. But the witness retires it at the first heartbeat, so it would have to pass that on in a new kind of record, for a fault outside the model.
If the later history has reached the bucket, the runs differ too, but no present record orders the logs of a user range. The ownership token orders only the system range's: if the earlier one wins there, all nodes exit as copies, with both logs exported.
A boot object exposes the witness only if both histories end with the same boot number. A candidate could yield on that proof; it is not built, since the later history would also yield whenever only the lost one reached the bucket.

**A resumed process stays a limit.** A process that resumes from a memory snapshot may still lead its old term. It and the lagging voter see exactly a witness that crashed at the instant of the snapshot, and must serve.
If the lagging voter has restarted, its own gap separates the logs. Otherwise they have equal terms at equal indexes, and only `verify` compares their contents. Two designs would narrow that, and both are new kinds of evidence against a fault outside the model:

| Design | Gain | Cost |
|---|---|---|
| A running checksum of the log in appends | Exposes the conflict, but the witness can still win with the longer log | A field in each checkpoint and probe, and a CRC for each entry |
| After a silence, drop a peer's messages until its other peers have echoed it, and make a gap if they do not | Orders the logs too, unless the restore takes less than a suspicion timeout | Two round trips, or up to a timeout, after each suspicion |

The test for this limit found a [bug](resumed-process-ignores-witness.md) with a running witness.

**Tests.** `TestReturningWitnessReplacesNoLaterWrite`, `TestWitnessedRestartSkipsNoTerms`, `TestEvictedWritesOfDiscardedReplicaStayRecoverable`, `TestFaultModelLimitWrongClockOrdersHistories` and `TestFaultModelLimitResumedProcessReusesTerm` in internal/server/node.
