# The disk budget as a function

## Thresholds

The accounting had grown to eleven thresholds, five shortage flags and a counter, inside `multiraft`. Most thresholds already lay 4% apart, so they became three levels and a margin.
Only two moved: a follower is full at 84% instead of 82%, and a retry is admitted up to 80% instead of 79%. The backlog that starts early uploads stays a separate share.
Four flags became one call that raises the state for a while. The counter of intervals above the peak became a function of the bytes that no flush or eviction frees.
With the bucket down, values of 32 KiB are refused at 58.5% of 256 MiB, within the earlier 56% to 59%.

## Slow uploads are no outage

A write at the limit failed after one second, also with a healthy bucket. It should wait then, but must still fail within 5 s of an outage (P5).
The counts are from `TestWritesWaitAtDiskLimitOnlyWhileUploadsProgress`, whose bucket takes 1 s for each request.

| A write waits | Puts that failed |
|---|---|
| Never | 216 |
| If the full nodes applied an upload within 3 s | 104: a seal, a PUT and a HEAD can take longer than P5 allows the timeout to be |
| If they applied one within 20 s, and the bucket answered a HEAD within 3 s | 0 |

The last costs two HEAD requests a second on a node under disk pressure.

On three processes with limits of 256 MiB and a bucket latency of 500 ms, 64 clients put values of 32 KiB for 15 s. Runs alternated, on a busy shared machine.

| Commit | Acknowledged | `ErrDiskLimit` | Slowest call |
|---|---|---|---|
| `bc0087f` | 14,589; 14,229; 12,828 | 465; 591; 576 | 1.5 s |
| `4f14f29` | 14,331; 14,861; 15,543 | 0; 0; 0 | 5.6 s |
