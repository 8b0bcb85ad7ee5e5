# The request window and a slow bucket

## Problem

One timeout set the window to half of the requests in flight, and it regained a tenth per round trip. With 1% of responses above the 2 s timeout, it never recovered.
A bucket that needed 3 s got every request again, and one that needed 6 s answered almost nothing, since a shared fetch ended after 5 s.

## Changes

1. Each failure takes a constant from the window, so it follows their share. The first attempt's timeout follows the p90 of the responses, and a request leaves the queue once its response could no longer arrive in time.
2. A shared fetch lives for 30 s, so a reader's retry joins it.

A timeout that follows the slowest recent request was rejected: 1% of requests that hang would raise it to its maximum, and then hold most of the window.

## Measured

Uncached gets a second, and in parentheses GETs a second, on one node in simulated time: `go test ./internal/tiering/cold -run SlowBucket -v -readers N`.
The three parts of change 1 were not measured apart.

| Readers | Bucket p50, p99 | Before | Change 1 | Both |
|---|---|---|---|---|
| 64 | 50 ms, 0.5 s | 875 (937) | 876 (940) | 876 (940) |
| | 50 ms, 2 s | 158 (168) | 566 (613) | 566 (613) |
| | 3 s, 6 s | 2 (9) | 19 (24) | 19 (22) |
| | 6 s, 12 s | 0 (3) | 3 (15) | 9 (11) |
| 640 | 50 ms, 0.5 s | 5,929 (5,778) | 6,522 (6,355) | 6,522 (6,355) |
| | 50 ms, 2 s | 943 (943) | 3,406 (3,361) | 3,413 (3,368) |
| | 3 s, 6 s | 9 (34) | 143 (170) | 160 (165) |
| | 6 s, 12 s | 1 (10) | 16 (120) | 75 (83) |
| 6,400 | 50 ms, 2 s | 1,764 (1,803) | 3,414 (3,362) | 3,405 (3,355) |
| | 3 s, 6 s | 22 (56) | 73 (207) | 147 (167) |
| | 6 s, 12 s | 1 (25) | 12 (141) | 61 (87) |

From 640 readers on, the rate is about the window of 512 divided by the mean latency, which the longer tail doubles. The cost: a store that throttles now settles at 9% of refused requests.
