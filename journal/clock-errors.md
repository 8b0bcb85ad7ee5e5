# Wall clocks that were years wrong

## Problem

After clocks had run a year ahead and were corrected, no collection cycle ran again. The simulator had missed it: its jumps were 30 s, and moved the monotonic clock too, so larger ones would have broken timeouts that production measures correctly.
Simulated times now carry a monotonic reading, which `time.Time` allows only through `unsafe`.

| Stored or converted time | Effect after the correction | Now |
|---|---|---|
| Issue time of the GC epoch | No cycle | A distance of one interval in either direction is due. |
| Creation time of a hot table | No upload by age; no eviction by age, of newer tables either | The same rule |
| Deduplication horizon | No record expired, and each write needed a second attempt for its stamp | Logical clock |
| Last write of a replica; last event of a worker | No idle flush or expiry | Logical clock |

Placement timers and timeouts are monotonic and in memory. Backups are ordered by a sequence number.

## The horizon

It must never fall, or a retry could apply twice. So stamps have to keep advancing from the wrong time.

| Option | Outcome |
|---|---|
| A clock per range | Clients learn one clock per node, so each write would still take two attempts. |
| Clients learn an offset from refusals | An error of 9 s causes no refusal, and would leave 1 s of the window for ever. |
| `Scheduler.Now` never steps | A node that started with a wrong date would keep it. |
| One hybrid logical clock per node, sent in each frame | Chosen. Followers adopt it from the log, so a failover expires nothing early. |

It counts nanoseconds and reads the time again when it advances. With whole milliseconds, or a worker's cached time, two nodes would push each other ahead at every exchange.

`TestTimedJobsContinueAfterClocksAreCorrected` measured an advance of 0 ms in 30 s before the change.
