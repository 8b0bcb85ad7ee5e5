# An overload ended writes as unknown and left ranges without a leader (fixed)

**Symptom.** Nodes were offered several times what they can acknowledge. Puts ended as unknown, ranges held elections and health was `unavailable`, although no node had failed.

| Cause | Fix |
|---|---|
| Work in progress was bounded only in bytes. Four clients kept 64,000 requests at a node that served 5,000 a second, and heartbeats, reports and answers waited behind them. | A worker that lacks CPU admits what it finishes in 500 ms (`admission.CallLimit`). |
| A refused request came back after at most 250 ms, by way of a follower. | The router shrinks its window to what the leader admits (`router.throttle`). |
| In a long queue, each request was sent just before its deadline and ended as unknown. | The router refuses those that cannot meet their deadline, when it first sees them. |
| The retries of a refused request bypassed that queue, and went on until one was in flight at the deadline. | Each refusal checks the deadline too. |
| A silence of 500 ms put a whole window in doubt. | A throttled connection waits 3 s, and a late refusal ends the doubt. |
| The suspicion timeout grew only after a wrong suspicion. | It is 3 s while either node is overloaded. |
| Balancing and degradation transferred leaderships between overloaded nodes, and the transfers timed out. | Balancing avoids a node for 5 s after an overload, and a finding needs ten times the delay of a saturated peer. |
| `status` counted a node as down after 2 s. | It asks again, for 6 s, if a peer reports that node as overloaded. |

**Runs.** In simulated time, three nodes with a peak near 2,500 puts/s got 8,000 for two minutes: 697 puts/s and 876,299 unknown outcomes without the limit, and about 2,300 puts/s and none with it.

On real processes, twelve nodes shared one CPU of a busy machine, and four clients offered 400,000 puts/s, about six times the peak. Each row is one run of 40 s, and adds to the row above.

| Build | Thousands of puts/s, median of 4 s windows | Unknown | Suspicions | Health `unavailable` |
|---|---|---|---|---|
| Before | 17 | 491,349 | 113 | 12 of 13 |
| Limit, throttle and a longer suspicion timeout | 53 | 2,790 | 4 | 8 of 14 |
| Balancing and `status` | 52 | 22,225, with 79 leaderships shed | 9 | 7 of 17 |
| Degradation | 62 | 0 | 3, in the first second | 0 of 21 |

A later run began while other work took most of that CPU, and had 414,181 unknown outcomes: the first windows were abandoned before their refusals arrived. That led to the rule for late refusals.

**Rejected.**
- A window that follows the latency at the client. It cannot tell an overload from a slow disk, a slow bucket or one range without a majority.
- A window of the requests in flight plus a few. It never closed, and a burst of 40,000 puts got 65,876 refusals.
- Passing every refusal to the caller. A bulk load relies on the `Writer` to wait.
- A timeout in proportion to the upper queue delay. One stall of 300 ms would have slowed the next failover.

**What remains.** A node that gets no CPU at all for 500 ms without having been overloaded, or for 3 s in any case, looks like a paused one, and its ranges fail over.
A node that loses CPU time during an overload has admitted too much, and its clients' predictions are too short. In simulated time, a half, a third and a quarter of the former CPU time
left 506, 2,900 and 15,379 of 160,000 puts unknown, until the window [followed the latency](cpu-loss-in-overload.md).
The load of `TestOverloadIsRefusedWithoutElections` once failed in 2 of 40 schedules, and after replication streams in 6 of 16: some puts ended as unknown, or over a tenth of the refusals took more than 1 s.
A request with a timeout of 10 s was queued for a predicted 5 s and retried until 3.75 s remained, so most that a node shed once were refused late, and the last attempts had too little time.
It is now queued for a predicted 2.5 s and retried until 5 s remain. Late refusals fell from about 9.5% to 3.7% at the same rate, and 40 of 40 schedules pass. A timeout of 30 s allows a queue of 22.5 s instead of 24.
The former test paused idle nodes for 4 s and expected no election, which contradicts that failover.

**Tests.** `TestOverloadIsRefusedWithoutElections`, `TestOnlyOverloadDelaysSuspicion`, `TestOverloadedNodesAreGivenNoLeaderships`, and `throttle_test.go` in internal/routing/router. `TestKnownIssueOverloadDelaysFailover` shows the cost.
