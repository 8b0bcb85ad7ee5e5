# `recover range` missed a lease that a failing system leader had granted

**Symptom.** During the command, a user range's lost majority returned, got write leases and acknowledged a write. The system leader failed before its next token, and the nodes died before their first claim. The command removed them with exit code 0. Without the failover it refuses, and restarting the nodes keeps the write.

**Cause.** Only that leader's memory had the lease requests. The [wait after a failover](recovery-overlooks-running-node.md) finds only nodes that keep running.

**Fix.** The command reads the system range's term before its watch. If the term has changed, the leader asks all members for the terms in which their process has led, and for the lost nodes' last lease requests.
It refuses if one of them has such a request, or if no process accounts for one of the terms. A request now has the number of the newest token in the log, since a new leader may not have stored one.

| Option | Verdict, by reasoning |
|---|---|
| Commit the watched nodes to the system state, and commit a node's removal from that list before granting it a lease | Exact even after a crash of the leader, but a new kind of replicated evidence. The existing kinds are hard enough to check together. |
| A claim before the first lease after an absence | Each restart would wait for the bucket, and a failed PUT still hides the lease. |
| A token before such a lease | The failing leader is the one that cannot store it, and a lease must not depend on the bucket. |
| Refuse after every change of the term | Sound, but repair and balancing transfer that leadership just after a loss. |
| **Refuse unless each term's leader answers** | Chosen. Nothing is stored, and nothing changes outside a recovery. |

**Cost.** If a system leader restarts during the command, or an election has no winner, the command must be repeated although no lost node may have run.

**What remains.** A lease from before the watch lets a node acknowledge writes without any message. If it then dies before its claim is due, that is the ordinary loss of a majority. Before finalization the terms are not checked, and the operator confirms that the nodes are stopped.

**Tests.** system_failover_test.go in internal/operations/recovery.
