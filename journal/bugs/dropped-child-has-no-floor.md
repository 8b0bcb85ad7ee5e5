# The child that an enclosing replica drops gets no floor (no bug)

**Suspected by** a model's reading of `applySplit`, which calls `passFloorToChild` only for a child that it creates.

**Why that is enough.** The floor must be passed because a child with data leaves the rule for erased replicas. A dropped child has no data, so it stays under that rule, exactly as before its parent applied the split:

- `isVoteWithheld` gives it no vote until the candidate has answered and left a floor, for as long as `MayHaveErasedReplicas` holds.
- That holds after each reboot that can give the parent a floor. It ends only once the node has data of every current range that names it, which includes the child or its successors.
- The child gets its data from a leader's snapshot, like any replica that a rollback has erased. If it is the range that was installed beside the parent, it got it that way.

This is an argument from the code. No test combines a rolled-back disk with an enclosing replica.
