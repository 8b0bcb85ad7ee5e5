# `range move` put two voters of a range on one machine

**Found by** simulator seed 991045 at `a11ed67c`.

**How it showed.** Node 2's disk failed to mount, and its machine joined as node 4. Before the repair, an operator moved a range on nodes 1, 2 and 3 from 3 to 4.
Only one of 2 and 4 can run. The disk returned and displaced node 4, and was damaged before node 2 had caught up, so faults of one machine cost the range its majority.

**Cause.** `PrepareMove` checked the receiver and the zones, but not the remaining voters. The move exchanged a live voter and kept one that the receiver had replaced.

**Fix.** It refuses a receiver at the address of a replaced node that would stay, and names that node as the source to use.

**Test.** `TestMoveRefusesSuccessorOfRemainingVoter` in internal/operations/admin. The seed passes with the fix.

The simulator had a gap in the same run: after an unmounted disk, it flipped bits on that machine although one of its ranges had already lost a voter. It now skips that flip (`hasVoterWithoutDisk`).
A voter that is merely stopped does not count as lost there.
