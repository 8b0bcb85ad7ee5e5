# A power loss long ago keeps a split's child without a leader (open)

**Found by** a model-run check of the floors of moved replicas.

**How it shows.** A node loses power once and returns. Later, while it is stopped, two new nodes replace the other voters of a range, which splits.
When one of those fails and the node returns, the child has no leader until the third voter returns or an operator confirms the disk. Nothing is lost.

**Cause.** The record `floor_witnesses` never expires. `adoptErasedReplicaFloor` takes the child, which the node has not created yet, for a replica that a rollback erased.
The record came with `e660e79`, which stays because the bug that it fixed lost acknowledged writes.

**To try.** Clear the record once every member that existed at that boot has answered, or ignore nodes that joined later.

**Test.** `TestKnownIssueOldPowerLossBlocksChild` in internal/node.
