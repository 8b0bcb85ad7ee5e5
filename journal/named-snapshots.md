# Named snapshots

Scans during corrections returned totals that never existed. A bill needs one instant of many ranges.

| Option | Result |
|---|---|
| An epoch on every client frame and write batch, with replies withheld | Not built. It changes the hot formats, and needs a separate proof that no leader changed. |
| The leader keeps a view in memory and uploads it for the snapshot | Not built. It uploads the backlog twice, and any restart fails the attempt. |
| **Hold proposals, then log a barrier as an ordinary command** | A put pays one nil check. A committed barrier is its own proof: the entries before it were created before the hold, and those after it after the release. |

Holding writes is not enough. A read could miss a write that precedes the barrier but has not committed, after a later write to another range had returned. So reads wait for the log's end at the hold.

Compaction seemed harmless between barrier and capture. A table that is rebuilt from hot copies is not: it includes newer writes. It is refused meanwhile.

Counting captured manifests as references would rely on ranges keeping them until publication, which `recover range` and a competing barrier break. A cycle waits for the attempt instead.

A recovery can return the system state to an earlier time, so the bucket has the catalog too. A snapshot can name objects of epochs after the newest recovery point, so `recover cluster` adopts those epochs as well.
