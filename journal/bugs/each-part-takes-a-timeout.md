# Each part of a Redis pipeline took its own 10 s in an outage

**Found by** a model-run check of the [lanes](unreadable-keys-fill-the-window.md).

**How it showed.** 20,000 `EXISTS` of cold keys took 60 s in a bucket outage, and now take 13 s. Reads and writes of a range without a quorum had the same fault.

**Cause.** A lane's stall ended with its part of 4,096 commands.

**Fix.** The session keeps the causes of its timeouts while it has input that the client sent without their replies. Those commands get one attempt at a range that timed out, until it has a success. They wait for the bucket for 500 ms without a success, or four times its recent latency. Healthy ranges and objects are served as usual.

**Rejected.** Refusing later cold keys without an attempt fails those of readable objects. Ending a part early fails reads during an ordinary election.

**What remains.** The first timeout still delays the later parts, as one unreadable `GET` delays the writes behind it: replies are ordered, and a node cannot hold an unbounded number of them. The known-issue test required that not to happen, and was replaced.

**Cost.** A client that never waits for its replies gets the shorter timeouts for as long as the outage lasts.

**Tests.** `TestPartsOfAPipelineShareOneTimeout`, `TestCommandsThatFollowTheRepliesOfATimeoutGetTheirWholeTimeout`.
