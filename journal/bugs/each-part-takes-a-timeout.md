# Each part of a Redis pipeline took its own 10 s in an outage

**Found by** a model-run check of the [lanes](unreadable-keys-fill-the-window.md).

**How it showed.** 20,000 `EXISTS` of cold keys took 60 s in a bucket outage, and now take about 15 s. Reads of a range without a quorum had the same fault.

**Cause.** A lane's stall ended with its part of 4,096 commands.

**Fix.** The session keeps the ranges and objects that have timed out while it has input that had waited for 7.5 s by then, for at most 10 s and until they have a success. Those reads get one attempt at such a range, and 1 s, or twice the bucket's last latency, for such an object.
Eight objects that time out while the node has no success stand for all.

**A wrong first version** gave every cold read 500 ms after any timeout, and let those short timeouts renew the state. A model-run check showed that a multiplexed connection then never recovered on a bucket with a latency of 600 ms, and that one unreadable key failed 2,000 readable ones. A second version still shortened the timeouts of a client that keeps sending, which failed 238 instead of 12 of its reads in an outage of 12 s.

**Rejected.** One attempt for writes too failed all of 200,000 `SET`s in an outage of 12 s, of which 195,904 otherwise succeed; so each part of writes keeps its 10 s. Refusing later cold keys without an attempt fails those of readable objects. Ending a part early fails reads during an ordinary election.

**What remains.** The first timeout still delays the later parts, as one unreadable `GET` delays the writes behind it: replies are ordered, and a node cannot hold an unbounded number of them. `TestKnownIssueUnreadableKeysDelayTheNextPart` shows that.

**Cost.** A read that was sent over 7.5 s before can fail although its object returns a second later. Parts that each meet a new silent object, beside readable ones, still take 10 s each.

**Tests.** `TestPartsOfAPipelineShareOneTimeout`, `TestPartsOfAPipelineShareOneTimeoutInABucketOutage`, `TestUnreadableObjectFailsNoSlowReadOfALaterPart`, `TestStalledObjectIsReadAgainOnceItAnswers`, `TestWritesOfLaterPartsOutlastAnOutageOfTheirRange`, `TestReadThatArrivesLateInATimeoutGetsItsOwn`, `TestCommandsThatFollowTheRepliesOfATimeoutGetTheirWholeTimeout`.
