# Discarded answers kept the floor of an erased replica unknown

**Found by** a model's reading of the floors, and shown in simulated time only.

**How it showed.** A range of five moved onto a node while two voters were down, and the node rebooted from an earlier copy. Those two answered it first. The other two started later, cut off from them.
They needed the restored node's vote, which it withheld although all four had answered.

**Cause.** A confirmed node without floors discarded its answers, as a restart does. A later answer revealed the erased replica, whose floor needs all four, but nothing requested the first two again.

**Fix.** While a replica without data has an unknown floor, the node requests the missing answer of each member that has checked this boot's disk. The rule for floors is unchanged.

**Cost.** One more call to each such member. If it is down, the call is retried every 1.6 s until the floor ends. None in format.

**Test.** `TestErasedReplicaRequestsDiscardedAnswersAgain` in internal/node.
