# Retries kept a refusing node saturated (fixed)

**Found by** a model-run test of a bucket outage under load. At the disk limit, six nodes refused 1.2 million attempts a second for 232,000 offered puts.

**Cause.** Only a refusal for CPU time shrank the router's window. After any other, each request had its own backoff of 2 to 250 ms: about 25 attempts in its first second, and four in each later one.
The rate of attempts therefore grew with the backlog. Forwarding nodes use the same router, so gRPC, RESP and Python callers had the same effect. Python's own retries are one call for each thread, with an exponential backoff.

**Fix.** Once 128 requests are in a backoff, those that one range refused for one cause form a group (`router/retry_group.go`). It sends one probe for each backoff. A result releases 16 members, and each of theirs two.

| Option | Verdict |
|---|---|
| Shrink the connection's window, as for CPU time | One full or leaderless range would slow all others of its node. |
| Hold first attempts too | It adds a lookup to every put. A first attempt costs a refusing node much less than the put would. |
| Group by range alone | A failed cold read or a latched key would hold back requests with another cause. The refusal's message is part of the key. |
| Let members take turns as the probe | Each would ask the same follower next. The same request probes again, and so rotates among the nodes. |
| One probe in flight instead of a timer | A probe that a leader without a majority holds would stop its group for 4 s. |
| Restart the backoff at each result | A node that admits a little got 3.2 refusals for each put of a burst. A result halves the backoff instead. |
| At most 250 ms between probes | 12,000 ranges would get 48,000 probes a second from each client. The backoff grows to about 1 s, and a result probes up to eight other groups. |

A member is also sent alone every 4 s, so that it learns of a refusal that has become final, and every second if it is in doubt. It is not sent just before its deadline, since oldest-first release would otherwise end a long backlog as unknown.

**Measured.** Three nodes on two CPUs, 6,000 ranges, 60,000 puts/s and a bucket outage until the disks were full; one run each. Attempts at the limit fell from 430,000 to 131,000 a second: one at the start of each put, and one after its wait of 1 s.
The nodes then used 1.2 to 1.3 cores in both runs, and needed about 25 s after the outage to work off the backlog in both. A later build, with many other changes, needed 8 s.

**Tests.** `retry_group_test.go` in internal/routing/router.
