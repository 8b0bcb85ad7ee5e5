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
