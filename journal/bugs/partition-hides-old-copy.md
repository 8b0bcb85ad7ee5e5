# A partition from its witness let an old copy serve with five replicas

**Found by** a test of an assumption in the fix for [two former machines](two-former-machines-confirm-copies.md).

**How it showed.** D moved while A was down, and then acknowledged a write with C and E. Later only A, B and the old directory of D ran, and B could not reach D. A led, and served the old value.

**Cause.** [Abstention](stale-record-confirms-copy-after-voter-change.md) puts a witness into every quorum of the copy. With five replicas, that witness can be another follower, which needs no contact with the copy.

**Fix.** If only a stop object or, in a bucket outage, the machine has confirmed a disk, a replica of five ignores all messages until it forms a quorum with the voters that have checked the disk themselves.

**Cost.** Such a replica waits while it reaches only one other voter.

**Test.** `TestPartitionFromWitnessLosesNoWrite` in internal/server/node.
