# Readiness

A wiped node has no replicas, so it had caught up with all of them and `/readyz` was 200 at once. Replacing three disks behind that gate lost the data.
The probe has two users with opposite needs: an orchestrator wants a 503 whenever the cluster lacks redundancy, and a load balancer must keep the survivors of a failure.

| Option | Outcome |
|---|---|
| 503 whenever any range lacks a replica | Rejected. One failure would remove every node from the load balancer. |
| Wait once after each start for full redundancy | Chosen for `/readyz`. By itself it leaves a Kubernetes service without endpoints if two nodes restart while the third is down. |
| Waive that wait if no other node is ready | Rejected. The probe would be wrong exactly when a stop does most harm. |
| A second scope for the node's own part | Chosen for Kubernetes, whose disruption budget already combines all pods. A replaced node stays a member until its ranges are rebuilt, so its successor needs only its copy of the system state. |

A survey by each starting node would cost nodes times ranges. The system leader already has every range's report, so it computes one verdict with each plan. A node receives it only after
every node that is up has reported since that node's start; an earlier verdict could count the previous process, or a node that stopped together with it.

The first version failed the rolling restart under load with no ready node. The guess was that `node wait-ready` returned before the restarted node's verdict, which it could, and it now waits for that.
The actual cause was the first start: a node was stopped before any had received a verdict. `init` and `dev` now wait for it.

Single runs on a shared 32-core machine:

| Case | Result |
|---|---|
| Wiped node of three, 125 MiB hot, from its start until all nodes are ready | 3.1, 3.1 and 2.7 s |
| Restart with 12,000 idle replicas | `scope=node` after 0.9 s, `/readyz` 1.4 s later |
| The verdict's CPU time with 12,000 idle ranges | 0.07 s in 120 s |

## The comparison of hot tables after an upgrade

`node wait-ready` waits for it, and neither probe does. That was examined again for 0.5, and stays.
An uncompared replica votes, has every write, and reads its uploaded data from the bucket, so stopping the next node risks no data and no answer.
A bucket outage or one damaged object holds the comparison on all of that range's nodes. A probe that waited would then remove them all from a load balancer, and stop writes that would succeed.
The price is that a rollout that only follows the probes can leave a range without a compared replica for the time of one read of its hot data. Those reads are then slower, and fail if the bucket is down too.
