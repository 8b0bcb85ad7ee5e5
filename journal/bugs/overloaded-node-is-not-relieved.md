# An overloaded node gave away 100 leaders a second, and got thousands

**Found by** a model-run test on 24 machines. One of them, which lost a core to its host, led 4,000 to 6,600 ranges and refused writes for 80 s, while eight others answered within 30 ms. That alone gave a put p99 of 11.8 s.

**Causes.** It served more requests than its peers, so only the leader balancer could help. Three two-core nodes showed the same rate, with the degradation monitor disabled and one node stopped for two thirds of the time.

- A step moved an eighth of the ranges, by one call each. The calls waited in the overloaded worker's queue and then polled under its mutex, so a step took 1.5 s.
- A worker reports its delay after a batch. During a long one the delay seemed to have ended, which reset the steps.
- No range had a request in a measurement of 200 ms, or the node answered so little that a step was under 2.5% of its peers' rate. Such a round moved nothing.
- Four degraded peers handed their leaders to it, since a handover looked only at verdicts.

**Fix.** The balancer starts a step in one pass over the replicas. Beside peers with spare CPU time, the steps of a node with a backlog grow to half of its ranges. Its measurement and step size last as long as the backlog.
A handover prefers a node that is neither overloaded nor recovering. Placement also began 800 moves for load during a zone's catch-up, most of which timed out; it now waits for that, and moves no replica for load to a slow node.

| Balancer, at 300,000 puts/s on a shared machine | Leaders after 4 s, of 1,975 | Worst put p99 | Failed calls |
|---|---|---|---|
| Before | 1,542 | 16 s | 192,834 |
| Larger steps, by calls | 741 | 5.4 s | 0 |
| In one pass, two runs | 371; 648 | 1.5 s; 8.7 s | 0 |

That node could carry only about 300. The second run lost its step size once, which was changed afterwards. The fix was not run on separate machines.

**Cost.** The steps go on until the backlog has drained, so a node gives away more than it must. It regains 1% of its replicas a second, from 10 s later on.

**Tests.** The cases with a backlog in `TestTransfersOfOneRound`, `TestDegradedNodeSparesAnOverloadedPeer` and `TestNoReplicaMovesForLoadToSlowNodesOrBesideACatchUp`.
