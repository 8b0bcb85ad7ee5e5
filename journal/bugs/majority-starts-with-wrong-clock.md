# Keys expired early if a majority started with the same wrong clock

**Found by** a model-run review of the documented limits. No run on real processes has shown it, since that needs another clock for each node.

**How it showed.** In simulated time, all nodes restarted with a clock that was ahead, and a key expired at once. With one that was behind, new keys got old write times and expired after the correction.

**Cause.** A node detected steps of its clock, but believed the value at its start.

**Fix.** After each start, a node reads the date of one response of the bucket. Its time is then an interval that includes the bucket's, and callers already use the safe end.
Until the bucket has answered, the node has no time. A difference within the header's resolution and the round trip changes nothing.

**Rejected.** Believing the nodes while the bucket is down would keep the loss. The times in the log are only a lower bound: they cannot tell a clock that is ahead from a long shutdown.

**Limit.** A bucket whose clock has the same error, or that sends no date, is no evidence.

**Cost.** One HEAD for each start. After a restart during a bucket outage, expiry waits for the bucket.

**Test.** `TestAllNodesStartingWithWrongClockExpireNothingEarly` in internal/tiering/retention.
