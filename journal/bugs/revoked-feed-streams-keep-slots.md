# A deleted user's blocked streams kept all of a node's feed slots

**Found by** a model-run test of rights, on real processes.

**How it showed.** A user with eight streams that no longer received was deleted. Every other user's stream on that node was refused for the 100 s of the test.

**Cause.** The rights were checked before each send, which flow control blocks without a deadline.

**Fix.** The sends run in a goroutine of their own. The handler watches the rights every 50 ms, and its return cancels the send and frees the slot.
Ending the blocked stream of a valid user when its slot is needed was rejected: gRPC keeps the last message until the client reads or disconnects, so that client could take any amount of memory by opening new streams.

**Test.** `TestRevocationEndsFeedStreamsThatDoNotReceive`.

**Cost.** Two goroutines for each stream.
