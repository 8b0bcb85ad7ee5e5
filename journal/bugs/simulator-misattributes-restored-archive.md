# The simulator blamed a node for the deletion of another node's files

**Found by** seed 91103 of the simulator, at `3abbd74`.

**How it showed.** "n2 deleted the files of node 4 (I15)", although node 4 never retired.

**Cause.** A power loss restored a part of node 2's archive, which had been deleted rightly. The machine deleted it again,
and `watchRetiredFiles` attributed it to the machine's newest node ID.

**Fix.** The check remembers each archive whose deletion it has accepted, by disk and directory. The product is unchanged.

**Cost.** None.

**Test.** That seed passes with the change at that commit. The planted bug "delete retired files before the repair" shows that the check can still fail.
