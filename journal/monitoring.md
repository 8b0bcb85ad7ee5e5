# Monitoring without loading the cluster

## Problem

An operator needs request rates and latencies, a map of the key space and the reasons for range changes, in a cluster of up to 600 nodes and 12,000 ranges.
The write path has a budget of 18 µs of CPU per replicated write, the system leader is the one node whose work grows with the cluster, and the tools matter most when there is no quorum.

## Request latency

Timing a call takes two clock reads, a wrapper around its completer and two atomic additions. Timing every call was rejected without being built.
A node times about 8,192 calls of each kind in 5 s, and gives each the weight of its sampling period.

- `BenchmarkObserveCalls` gives 8.4 ns a call in batches of 64, the calls' own completion included.
- Against the load generator's 150,000 puts/s, the weighted histograms gave 150,113 to 150,295 in eight windows.
- The price is that a rare failure can be missed at a high rate. The alert on failures is a ratio for that reason.

## Where the page gets its data

| Option | Verdict |
|---|---|
| Add the samples to the nodes' reports, and read them from the system leader | Not built. It costs the leader whether or not anyone watches, and the page would fail with the quorum. |
| The serving node asks every node, on demand | Chosen. Each node keeps its own history, and the serving node fetches only what is new. |
| The browser asks every node | Not built. It needs a route and credentials to 600 addresses. |

The survey has its own router, which closes after a minute without a viewer. On the node's router, a response with thousands of ranges would share a stream with forwarded writes.
Ranges are grouped into 200 columns on the server, and keys are cut to 64 characters, since 12,000 keys of 4 KiB would be 48 MB a refresh.

Three nodes on 12 cores, 12,000 ranges, 150,000 puts/s, in alternating 15 s windows of one run:

| Pair | CPU-seconds, closed | Open | Write p99, closed | Open |
|---|---|---|---|---|
| 1 | 134.5 | 129.3 | 13.6 ms | 14.9 ms |
| 2 | 131.9 | 131.1 | 14.5 ms | 15.9 ms |
| 3 | 136.3 | 134.0 | 9.9 ms | 9.6 ms |
| 4 | 131.3 | 133.0 | 11.8 ms | 14.0 ms |

The CPU cost is below the noise. The p99 was 1.3 to 2.2 ms higher in three of four pairs, which is less than the spread between windows and may still be real.

## What the screenshots showed

- With a linear scale, one hot spot of 9,400 requests/s flattened the load of 12,000 other ranges to a line. Its bar is now clipped at 1.5 times the highest mean.
- A healthy cluster said "writes refused in 7 min", because a backlog always grows between uploads. The tile now says "at this rate". The first threshold for a warning, 60% of the limit,
  was close to the 53% at which disk pressure starts uploads, and became 70%.
- The latency of an isolated interval was a line of zero length, and nearly invisible. It is now a dot.
- In a very narrow window, the key map's columns had negative widths. The browser test caught it, because it fails on any console error.

A planted bug that inserts strings as HTML fails the browser test.

## Refreshing without losing the viewer's state

Each refresh replaced the content of every panel, and with it the focus, the text selection and the range details.

| Option | Verdict |
|---|---|
| Save the focus and the selection, and restore them | Not built. Offsets mean nothing once rows change their order. |
| Stop refreshing while text is selected | Not built. A forgotten selection would hide an outage. |
| Patch the document, and match rows by ID | Chosen. Siblings move around a focused or selected row, and only the selected text goes stale. |

A redraw of unchanged data for 600 nodes took 48 and 58 ms. The 150 to 380 ms of the former code are from another day's load, so the two do not compare.
Only the selected column and one expanded change carry whole keys, which keeps the response at 277 kB.

## Partial sums

With three of five nodes down, the sum of the others gave a cost of $10.45 a month, where the complete intervals had given $22.26.
Marking the page only while a node is down would miss a restarted node, which is up but has lost its samples. Comparing with the current member count would mark 15 minutes after every join.
So each sample carries the member count of its own time, and the serving node counts the samples that it adds.
Scaling a partial sum up was rejected: the survivors take over the leaderships, so their sum may already be the whole load.

## The measured load of an open page

Data is collected only while a page is visible. The serving node then makes two calls to every node, at most once in 4 s however many browsers watch,
over connections that carry no client traffic. The system leader does no more than any other node.
These figures are from a shared AMD EPYC virtual machine, one run each:

| Cluster | Cost of an open page | Command |
|---|---|---|
| 3 nodes on 12 cores, 12,000 ranges, 150,000 puts/s | A refresh takes 90 to 280 ms. Over four 15 s windows each, the nodes use 129 to 134 CPU-seconds with the page and 131 to 136 without; write p99 is 9.6 to 15.9 ms and 9.9 to 14.5 ms. | `tierkv dev`, `tierkv bench meters --tiered-meters 600 --rate 150000`, and a GET of `/status.json` every 5 s |
| 600 simulated nodes, 12,000 ranges | Under 5 ms of CPU per refresh on each answering node, the system leader included | `go test ./internal/cluster/control -run LifeCycle -v -nodes 600 -ranges 12000` |
| Generated data of 600 nodes and 12,000 ranges | A response of 277 kB, which Chromium redraws, if it is unchanged, in 48 to 58 ms (two runs) | `go test ./internal/server/console -v`, `.ci/monitoring -v` |
