# Keys expire early if a majority and the bucket share a wrong clock (open, no fix possible)

**Found by** a model-run review of the documented limits.

**How it shows.** All machines restart with a clock that is a year ahead, and the bucket's dates have the same error. A key with a duration of 20 s expires at once.

**Why no fix exists.** Take a key that is written at T with duration D, and stop all machines a second later.

1. They start a year later, with right clocks. The promised latest expiry, after 1.25 D, `upload_age` and `gc_interval`, demands the key's removal.
2. They start a second later still, and every clock is a year ahead. The promise that no key expires before D demands that it stays.

The disks, the bucket's objects and their dates, all clock readings and all later messages are equal in both. Monotonic clocks restart with the machines.
The times in the log are equal too: they show only that the time is at least T.

**Rejected.** Counting only the time in which a majority runs keeps the key in case 2, but breaks the latest expiry after every shutdown.
Pausing the rules after a long gap does the same, and misses an error below its threshold.
A boot clock would tell the cases apart where only the processes restart, but not after a reboot, which is when clocks are set.

**Test.** `TestKnownIssueNodesAndBucketShareWrongClock` in internal/retention.
