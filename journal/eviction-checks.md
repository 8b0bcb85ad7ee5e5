# Reading objects before an eviction

## Problem

Since [a fix](bugs/eviction-drops-last-copies.md), each replica read every table from the bucket before it evicted its hot copies. That took 2.1% of the nodes' CPU in the main job, of which a fifth copied blocks within memory.
A node that returned after an outage evicted scattered parts of each object in each round, and read the gaps between them too: 33 to 82 MB/s to evict about 20. The reads never yielded their core.

## Options

| Option | Verdict |
|---|---|
| Trust the checksum of a HEAD | No. S3 reports the one that it stored with the object, so it does not show rot. |
| Read back right after the upload | No. Hot copies can stay for days, and the read would be as old. |
| Only the last holder of a copy reads | Not built. Followers would drop their copies of a damaged object, so that one lost disk or one move loses the data. It also needs a hand-over for each range. |
| **A leader reads the whole object, and all replicas use the result for up to 10 minutes** | Chosen. Evicting on a result of age T is as safe as if all replicas had evicted T earlier, and a held eviction already used results that old. |
| The same on a node chosen by a hash of the object | No. A node that is catching up would get its share, and delay the others' evictions. It leads nothing. |

The object's directory lists its tables, so the request names only the object. Followers evict first, so a leader's own eviction finds the result ready.
Evictions by age or by request still read their own tables: they are rare, or slow, and a fresh read is stronger. So does a replica whose leader is unknown, down or slower than 10 s, and every replica before cluster version 5.
Each node still looks each object up itself, at most 5 s before an eviction.

## Measurement

All runs used a busy machine, with three nodes of one CPU on tmpfs. Each figure is one run.

| | Each replica reads | One read |
|---|---|---|
| Share of the nodes' CPU in the main job | 2.1% (full size) | 0.3% (a fifth of the size) |
| GETs a second for checks in the 50 s after a zone's return, at 72% of the peak rate | 152 | 5 |
| Their MB/s, with 20 MB/s of uploads | About 65 | About 20 |
| Seconds of 70 with a p99 above 1 s after that return | 27 | 22, at a 6% higher rate |

**The guess that this read caused the slow return was not confirmed.** The survivors stayed at 99% of their CPU without it. In their profile the check took 0.6%; the catch-up's appends, snapshots and scans took the rest of the difference to the outage.

The warming of followers for [cold failovers](bugs/failover-on-full-disks-is-cold.md) was also suspected. It took 0.1% of the CPU and fetched under 8 kB/s, so it is unchanged.

## What it costs

- A bit that flips less than 10 minutes before the last eviction, but after the object's read, goes unnoticed, as one that flips just after that eviction always did. A fresher read would only move that instant, and 0.4 read nothing, so this stays.
- An urgent eviction waits 1 s for a check, as before. The followers read for themselves if the leader is [suspected](bugs/followers-evict-behind-stalled-leader.md), but evict unchecked if it is only slow. Always falling back after 1 s would bring all three reads back in exactly the overload that delays the leader.
- An object is read again every 5 minutes while some of its ranges are still being evicted, and once more by each node that has taken over one of them.
