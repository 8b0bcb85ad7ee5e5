# Empty new nodes received no ranges while all old nodes were full (H49)

**Found by** a model-run test that filled three nodes in a bucket outage and then added three larger ones.

**How it showed.** The new nodes held no user range, and all 24 ranges refused writes until one manual move.

**Cause.** A receiver had to be strictly below the mean utilization, and the mean covers only the nodes that can receive. If those are equally utilized, as empty nodes or a single node are, none is below it.

**Fix.** For a donor that the mean does not cover (full, stalled, stopping or draining), a receiver only has to be below the donor by the margin. This holds for disk use, load and replica counts. Counting impaired nodes in the mean was rejected: it also raises the limit of 1.25 times the mean, above which a node sheds ranges, so three full nodes beside one empty node would hardly exceed it.

**Test.** `TestEmptyNodesRelieveFullNodes`.
