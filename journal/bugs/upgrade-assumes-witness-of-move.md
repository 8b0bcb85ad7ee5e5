# An upgrade assumed witnesses of a move

**Found by** a model-run check of [the mark for earlier moves](unmarked-move-confirms-old-directory.md), on real processes.

**How it showed.** Release 0.2 moved a crashed node while a voter was down. After an upgrade, the node acknowledged a write without that voter. In a bucket outage, the old directory and that voter served the old value.

**Cause.** Release 0.2 did not save what its peers had seen. The upgrade counted every peer that shared a range as a witness, so that two of three served at once.

**Fix.** The upgrade assumes no witness. Release 0.3 stored its assumption as boot number 1, in the mark and for each peer. Raising that mark to 2 revokes the assumption and keeps every real witness, except those of a [real mark of 1](crash-forgets-witnesses-of-first-boot.md).

**Cost.** After an upgrade from 0.1 or 0.2, a node that ever crashed abstains until enough voters have seen it, which in a range of three is all. An upgrade from 0.3 waits only for a voter that has not seen the node since 0.2.

**Tests.** `TestUpgradeAssumesNoWitnessOfMove`, `TestUpgradeAssumesMoveAfterEarlierCrash` and `TestUpgradeKeepsSavedWitnesses` in internal/replication/peer.
