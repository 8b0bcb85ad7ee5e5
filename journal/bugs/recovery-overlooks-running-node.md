# `recover range` overlooked a lost node that was running

**Symptom.** The command removed a user range's majority that had a write lease, and lost the writes that it acknowledged.

| Cause | Fix |
|---|---|
| A lease request reaches the owner record with the next token. If the leader failed within those 2 s, the next one could commit the exclusion before the node's first claim, 10 s later. | A leader whose consecutive tokens do not include the watched one waits for 31 s after the first of them. The write lease has then expired, or the node has stored a claim. |
| The leader granted leases between its last check and the commit of the exclusion. | It refuses them to the lost nodes meanwhile. |
| By reading: a failed put of the token dropped the requests that it carried. | The leader also keeps them in memory. |
| A node of 0.3 renews no claim, and a leader of 0.3 checks none. | Until the upgrade is finalized, the command refuses without `--confirm-nodes-stopped`. |

| Option | Verdict |
|---|---|
| Refuse after each failover | The repeated command would only wait for the same 31 s. |
| Commit each lease request | One log entry per node and 5 s, for a case that a wait covers. |
| Wait longer for nodes of 0.3 | A paused one that resumes takes its lease from a GET. The bucket and the survivors see the same as if it were dead, for any wait. |
| Refuse before finalization, without a flag | Finalization needs the lost nodes, so the ranges could never be recovered. |
| Refuse only for nodes last seen on 0.3 | Any node can be rolled back out of the survivors' reach. |

**What remains.** A node that stops within 10 s of such a lease stores no claim, which needed [another fix](failed-leader-hides-lease.md).

**Tests.** `TestRecoveryKeepsWritesOfUserMajorityThatReachedFailedSystemLeader`, `TestSystemLeaderGrantsNoLeaseDuringExclusion` and `TestFaultModelLimitPreviousReleaseLeavesNoClaim` in internal/operations/recovery.
