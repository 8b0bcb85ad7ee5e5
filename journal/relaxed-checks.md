# Review of the relaxed checks

A model that had written none of these tests asked of each whether it accepts a broken promise that a stricter form would reject. The restored checks found no bug in the product.

| Check | Verdict | Reason |
|---|---|---|
| History: an unknown conditional write that nobody read counts as unconditional | **Weaker; restored** | An unknown delete whose condition could not hold excused the loss of an acknowledged put. The model now keeps each condition. |
| History: an unknown write may follow an expiry | As strict | The contract lets it take effect after its call. It must still do so before its first read. |
| Simulator: I15 watches only the retired WAL, and allows 150 ms | **Weaker; restored** | It missed the deletion of tables or checkpoints alone, and one just before the repair. Each removal under `retired/` is now checked before it takes effect. |
| Simulator: `confirm-disk` counts a node that is down as lost | **Weaker; restored** | After any damage, the operator could end a wait that the cluster must end itself. A stopped node with its disk no longer counts. |
| Simulator: `confirm-disk` where a voter is lost or alone | Stays | No witness exists there, so the documents require the command. The README lists that wait as a known issue. |
| Simulator: retention rules are deleted before recoveries | Restored in `6ab01d0` | The rules now end after the recoveries. |
| Simulator: the final collection backs off | Restored in `fe7801f` | It retries at a fixed interval. |
| A regression seed is replaced by one of the next 50 | As strict | Each seed on the way must pass, and one must reach the event. A fixed seed would leave its path unnoticed. |
| `TestSilentRangeKeepsItsObjectsAndOthersAreCollected` without the balancer | As strict | Every object of the silent range must stay. The balancer only added an orphan, whose deletion is right; the simulator collects beside transfers. |
| `growLogTail` spaces its writes | As strict | Its writes are unacknowledged, so no promise keeps those that reached no majority. The spacing gives the tests their precondition. |
| `TestRequestsAreRelayedAroundCutLink` | Restored in `7f5c132` | It requires exactly one unreachable peer, and its text `link 1-N` matches no list of several links. |
| `FuzzDecodeRecord` compares encodings | **Weaker; restored** | An omitted field, such as the fence's successor, would pass. A seed with every encoded field must now decode to itself. |
| One small disk: no service is demanded while a large node is down | Stays | Only one running disk can hold the data, and P1 needs two. Service is demanded once the small node has space. |
| `TestDegradedNodeLosesAndRegainsLeaders` | Restored earlier | It has its pauses of 400 ms and its bound on moves, which held on 20 other seeds. See below. |
| `root` is not denied `AllocateRangeIDs` | As strict | `recover range` needs that right. Since `dc95dbe` a tenant must be denied it, also with a key that it administers. |

On one of those 20 seeds, the case `CPU` exceeds the test's latency bound of 2 ms. The node is found degraded late, and three writes that start 13 ms after the allowed 2 s take 78 ms.
No write fails, and all later ones are within the bound. The test was not changed.

## Evidence for the restored checks

| Check | It can fail | It gives no false alarm |
|---|---|---|
| History | Two new illegal histories in `TestHistoryCheckSeparatesLegalFromIllegal` | `TestUnknownWritesGetTheVerdictOfOpenWrites` compares it with a model that leaves unknown writes open. Eight runs of the fault test passed, half with TLS and RESP. |
| I15 | The planted bug "delete retired files before the repair" is found at the second seed | It held on 2,241 seeds, 360 of them with the profiles of damage and recovery |
| `confirm-disk` | | The same seeds |

One of those seeds, 800901 at `91b33cd` with these checks, failed another check: an expired key returned after `recover range`. That was a false alarm. A move had just removed the survivor from the key's range,
but the check counted its leftover replica. The command had rightly announced the return to the point. The check now skips a replica whose node has left the range. The seed passes, and the planted bug "drop an unapplied expiry in a recovery" is still found at the third seed.

## The tests with power loss, TLS and RESP

| Part of `d370142` | Verdict |
|---|---|
| `TestPromisesHoldUnderFaults` | As strict: the same settings, faults, seed, limits and clients. Without TLS the new dialer is the old one. |
| The RESP clients | **Could not fail if they never connected**, since a history of refused calls is legal: with their address set to a closed port, the test passed. Every client must now complete a write and a read at the end, and that run fails. |
| Their errors | Right: only a failed dial and the documented replies count as having no effect, and an undocumented reply is a violation. |
| Their unknown `EXISTS`, which stands for a delete if absent | It could excuse a lost put, until the history check kept conditions. |
| `TestPromisesHoldUnderPowerLoss` | By reading, it can fail: a flush after the cut fails, the remount has only flushed sectors and a drawn share of the others, and a node that retires fails the test. Its [planted bugs](promise-check.md#power-loss-tls-and-resp-on-local-processes) were not rerun. CI does not run it, and it needs the documented 10,000 puts/s to reach direct writes. |
