# After a power loss, two of three voters wait for the third (open)

**Found by** a model-run comparison of the promises with each other.

**How it shows.** All nodes lose power, and two return on their current disks. Their ranges serve nothing until the third returns or an operator runs `node confirm-disk`. Nothing is lost.

**Why no fix is safe.** Take voters A, B and C, and two executions that agree up to an instant T.

1. All three lose power at T.
2. B loses power at T. A and C acknowledge a write and lose power, and A's disk is restored to T. The bucket is down throughout.

A and B then start with the same bytes on their disks, in their machines' memory and in the bucket, and C is silent. "A range serves while a majority is up" demands an answer in the first execution.
"A rolled-back minority causes no wrong answer" forbids that answer in the second. The data comes first.
[Five voters](rollback-of-two-of-five-disks.md) have the same pair, with two restored disks. A single node cannot tell its current disk from a copy that predates the other nodes.

**Considered.** Recording in the bucket that B is excluded before any commit without it would separate the executions. But every write would wait for all voters or for the bucket,
so one failure during a bucket outage would stop writes, which the promise about outages forbids.
File identities and change times are restored with a block snapshot. A timeout is the same in both executions.

**Test.** `TestKnownIssueMajorityWaitsAfterPowerLoss` in internal/server/node.

**Five voters, one absent.** The two power losses need not be simultaneous. In simulated time, four nodes also stayed unavailable if the second came up to 2 s after the first node's start, but not after 4 s.
Until the first has reached its floor, it is no complete witness for the second.
