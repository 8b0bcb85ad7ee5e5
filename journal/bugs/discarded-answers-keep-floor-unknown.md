# Discarded answers kept the floor of an erased replica unknown

**Found by** a model's reading of the floors, and shown in simulated time only.

**How it showed.** A range of five moved onto a node while two voters were down, and the node rebooted from an earlier copy. Those two answered it first. The other two started later, cut off from them.
They needed the restored node's vote, which it withheld although all four had answered.

**Cause.** A confirmed node without floors discarded its answers, as a restart does. A later answer revealed the erased replica, whose floor needs all four, but nothing requested the first two again.

**Fix.** `3ed4c50`, made for the child of a missed split, keeps the answers until the survey, and requests those of five-replica ranges again after a restart. The test passes with it, so a separate request for each missing answer was removed again.

**Not examined.** With three replicas, an erased replica in a joint configuration may still lack an answer that a restart has discarded. Its floor then stays unknown until a leader's append.

**Test.** `TestErasedReplicaRequestsDiscardedAnswersAgain` in internal/server/node.
