# The final check of release 0.5

A model that had written none of the product ran the recorded load, opened the stored data and compared the promises. The scripts, the audit and the simulator were run by the author of some fixes.
The last change of the code is `95b26710`. It differs from `14db1503`, on which most runs were made, only in keeping a removed copy whose rebuild has failed. The machine was busy throughout.

## All features under overlapping faults

Every kind of request ran beside snapshots, feeds, imports, exports, splits, merges and moves, with real power losses. All eleven runs passed, and the checker rejected all 14 mutations of its record.

| Commit | Variant | Replicas | Operations | Meter writes | Faults | Power losses |
|---|---|---|---|---|---|---|
| `14db1503` | Default | 3 | 522,259 | 255,756 | 117 | 4 |
| | TLS, decommissions | 5 | 484,307 | 307,466 | 89 | 5 |
| | Upgrade from 0.4, with its tombstone of a failed deletion tolerated | 3 | 621,360 | 281,306 | 85 | 8 |
| | Objects hidden for up to 8 s, decommissions | 3 | 682,755 | 317,212 | 87 | 11 |
| | The same | 5 | 489,319 | 288,881 | 87 | 8 |
| | 128 MiB, large values | 3 | 296,631 | 115,065 | 69 | 5 |
| | 112 moves | 3 | 764,487 | 194,367 | 58 | 8 |
| | Rollbacks, moves | 3 | 457,583 | 135,541 | 41 | 2 |
| | The same | 5 | 644,405 | 158,649 | 40 | 5 |
| `95b26710` | Hidden objects, decommissions | 3 | 472,551 | 228,784 | 61 | 7 |
| | The same with TLS | 5 | 475,222 | 253,026 | 78 | 8 |

In one directed run with lost objects, two snapshots failed reads in some prefixes. Later range deletions, which prevent a rebuild, are the likely cause; it was not traced.
Clock jumps, zones and several machines were not part of these runs.

## Stored data

About 29,000 keys were written by each release's binary. The disks and backups of 0.1 to 0.4, the recovery points from 0.2 on, and a snapshot and a feed cursor of 0.4 all compared equal, in eight runs on `14db1503` and four on `95b26710`.

## Scripts of earlier bugs

298 of 304 passed on `14db1503`. Those of high load ran on `d9c407a8`, and [partly fail](targets.md#bugs-of-release-04). The audit passed its 29 scenarios.

| Not passing | Reason |
|---|---|
| B37 | It needs nodes of 0.3. |
| L79 | `LoadedExportUndoesLaterWrites` |
| H39, twice | They check an expiry before its time. Copies that wait for it pass, and fail on 0.4. |
| L18, one of two | It accepts no refusal from a stopping node. A copy that does, and is as strict about unanswered writes, passes. |
| L69, one of three | Its set-up timed out in two of three runs, and the third passed. It waits for a load on a node that may lead no range; in two of six further set-ups one node led none. |

In an earlier run, both scripts of H26 failed at one time, since no node answered. The load average was near 190. They passed in the two later runs.

## The simulator

| Code | Fresh seeds | Failed |
|---|---|---|
| Commits on the way | 3,000, and several runs of 150 | One, [a wrong check](simulator-bugs.md) |
| `95b26710` | 4,000 | None |

82 of the 83 planted bugs were found, most of them on an earlier commit, and two only after [repairs](planted-bugs.md). One survives.

## Speed and promises

The main job was timed on `a2c504aa` ([runs](main-job-0.5.md)); the later commits do not touch a put's path. [weaker-promises.md](weaker-promises.md) lists what has become weaker, so the aim that no promise does is missed.
