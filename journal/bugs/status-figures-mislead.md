# `status` and the status page showed wrong figures

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| In a bucket outage, the time until refusal jumped between hours and days | The rate was 30 s of a node's backlog, which jumps with a snapshot or catch-up | Leaders measure each range's growth over up to 2 minutes, and `status` sums it for each voter | `TestRefusalEstimateIgnoresMovesAndCatchUps` |
| Too many requests/s with a node down | A relay and its leader both counted a call; so could two attempts of one write | Neither a relay nor an ambiguous retry counts | `TestRelayedWritesCountOnce`, `TestAmbiguousRetryIsNotCountedAgain` |
| 0 requests/s after a split, merge or election | `HasLoad` was ignored | `unknown`, or a lower bound for a sum | `TestLoadIsUnknownAfterSplit`, `TestUnknownLoadIsNotPrintedAsZero` |
| A point lacked "0.0 hours" of writes, or "3 min" on an idle cluster | Rounding; the window is only an upper bound | Seconds, and "if any" without a backlog | `TestRecoveryPointNamesShortLossWindow` |
| The advice was to decommission a decommissioning node | Its state was ignored | The remaining replicas are counted | `TestDecommissionOfDownNodeShowsProgress` |
| A bucket outage looked like one node's fault | An idle node sends no request | One node is blamed only if it is degraded for that cause | `TestBucketOutageIsNotAttributedToOneNode` |
| No range changes, and no mark, after restarts | The list is in memory | Nodes report their start time | Browser: `restart` |
| A hung node's page looked current for 24 s | Only the 20 s timeout marked it | It is marked 4 s into a refresh | Browser: `unresponsive_node` |
| The Backlog column was hidden at 1280 px | Nothing wrapped | Badges wrap, and the table has the full width below 1400 px | Browser: `long_badge` |

**A wrong guess.** The report of 2,701 requests/s for a load of 1,500 blamed retries. Double counting is small: 1,008 for 1,000 writes across a leader's crash in simulated time.
`bench meters --rate 1500` with one of five nodes killed reproduces the figure, with and without the fix: it climbs past 4,000 within 16 s, as the range count does.
That job splits a range every 0.9 s and runs closed-loop probe writes during each merge, and merges wait for the dead node. The probes are real requests that `--rate` does not cover.

**Rejected.**
- A median of a node's backlog growth would be zero for writes that come in bursts.
- Requiring a rate from 90% of a node's ranges left the estimate unknown in all 12 samples under that job. A quarter of the node's backlog bytes now suffices: it was then unknown in 7 of 12, while about ten ranges shared a split and a merge each second.
- "The point lacks nothing" for an idle cluster needs evidence that no upload followed the point, which `status` does not have.
- A HEAD from the other nodes would not show a bucket that refuses only PUTs.
