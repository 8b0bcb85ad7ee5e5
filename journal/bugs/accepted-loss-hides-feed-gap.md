# An accepted loss let an old cursor skip changes

**How it showed.** A consumer read a write. The range's disk returned to an earlier copy, and `node confirm-disk --accept-data-loss` confirmed it. The next write took the lost one's sequence, so the consumer skipped it.
The command interrupted all feeds, but asynchronously, since it needs no quorum. A read could precede that commit, and a crash lost it.

**Fix.** A position has an epoch, and a range records a **fork** at each [term gap](equal-terms-hide-rollback.md): its epoch and last sequence before the gap, and its epoch after it (`rangestate/feed_epoch.go`).
A position from before the gap is refused if its epoch or sequence is beyond the fork. The check precedes every read, also from the bucket, and depends only on the range's own log.

- The epoch rises with every term, not only at gaps. An old copy can hold an uncommitted entry at the index where a lost leader committed another, and then only the epoch differs.
- Terms of ranges are unrelated, so the epoch is a counter of its own: a split copies it, and a merge takes the maximum. At a gap it becomes the term, which is a time, and so exceeds what lost merges can have reached.
- A frozen range must not change, since each replica merges its own copy. The merge applies the left range's term to it instead, and an `Unfreeze` its own.
  At first the entry after the `Unfreeze` did. If that was a split, apply paused with the new epoch at the old index, which simulator seed 7200041108 reported as a divergence.
- A named snapshot stores the epoch of its barrier, since it can hold lost writes too.
- A range keeps 64 forks. Older ones are folded into one that refuses every earlier position.

Wrong guess: that an accepted loss always causes a term gap. A sole voter counted as witnessed, and so did voters that were restored together. The node now saves the acceptance in its boot history before it confirms the disk, and each replica whose term is older leaves a gap.

| Rejected option | Reason |
|---|---|
| A marker file until the interruption commits | Another replica can lead with this node's vote |
| End the feed in a range at each term gap | A restart while another voter is down leaves one too, without any loss |
| Mark the accepted loss in the high bits of the term | Replicas that reach the node later would need the mark, and would end newer feeds |
| Raise the generation at a gap, so that sequences are not reused | It has 32 bits, and no bound for the lost generations is known |
| A fork, or a random ID, for every election | A consumer can stay away for thousands of elections |
| Confirm only once the system range has committed the interruption | The command must work without a quorum |

**Limit.** Voters that all return to one instant and reboot confirm each other without an operator, and leave no term gap. That [undetected rollback](../../docs/guarantees.md#limits-of-the-fault-model) stays outside the fault model.

**Tests.** `TestAcceptedDataLossIsAGapOfAFeedAfterACrash` and feed_epoch_test.go in internal/operations/recovery, and feed_epoch_test.go in internal/replication/rangestate.
