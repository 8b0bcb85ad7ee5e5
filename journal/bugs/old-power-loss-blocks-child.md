# A power loss long ago kept a split's child without a leader

**Found by** a model-run check of the floors of moved replicas.

**How it showed.** A node lost power once and returned. Later, while it was stopped, two new nodes replaced the other voters of a range, which split.
When one of those failed and the node returned, the child had no leader until the third voter returned or an operator confirmed the disk. Nothing was lost.

**Cause.** The record `floor_witnesses` never expired. `adoptErasedReplicaFloor` took the child, which the node had not created yet, for a replica that a rollback erased.

**Fix.** Once its disk is confirmed, the node surveys the cluster. If every range has a leader and a live majority, and the node has data for each member that they place on it, no erased replica is left and the record ends.
The majority guards against a deposed leader: one of its voters would report the later members. Floors that exist by then stay.

**Rejected.** Waiting for an answer from every member of that boot: one dead node keeps the record, and a member can learn of a move after its answer.
Ignoring nodes that joined later: that is safe, but in a large cluster most voters are old nodes that this one has never met.

**Cost.** One survey after a power loss, repeated up to once a minute while any range is unavailable. Until it succeeds, the child still waits.

**Test.** `TestWitnessedPowerLossBlocksNoChild` in internal/server/node. If the failed voter has never met the node, the child [waits for another reason](unmarked-move-confirms-old-directory.md).
