# The old directory of a moved and confirmed node served with a new voter

**How it showed.** A crashed node was moved, missed a change of voters, and acknowledged a write after `node confirm-disk`. In a bucket outage its old directory started beside the new voter, and the two served the old value.

**The wrong argument.** Release 0.5 listed this as a loss without a fix, since the pair cannot be told from a majority that returns from a crash. That is true, but only a pair in which one node has missed a change of voters need wait, and ranges of five already waited there.

**Fix.** `oldCopyFilter` now applies that rule from three voters on. A replica that only its machine's record confirms ignores a sender that it does not know as a voter, until every majority of the sender's members has a witness, or the bucket rules out a move. A leader is exempt, since its voters have passed the check and it must hear its learners.

**Cost.** Two of three that return from a crash in a bucket outage wait for the bucket or the third voter, if one of them has missed a change of voters or a split.

**What has no fix.** Without a change of voters, the old directory and a voter that has been down since before the move see exactly a crash in an outage, and have missed nothing that either can know of. That needs `node confirm-disk` on the copy, and is part of limit 5 of the fault model.

**Tests.** `TestConfirmedMoveLosesNoWriteToOldDirectory`. A model-run test on four real processes read the old value with 0.5. With the fix its get was refused in the outage, and returned the new value afterwards (one run each).
