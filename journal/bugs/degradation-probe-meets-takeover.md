# The simulator took the wait of a moved cluster for the effect of a degraded node

**Found by** seed 569338739722 of the simulator, at `181a541`.

**How it showed.** "While only one node is degraded, a put took 28.9 s."

**Cause.** Three of five nodes had changed their addresses, and the last one returned 0.4 s before the probe began. The cluster then announced its takeover and refused requests for 30 s.
That wait is the cost of keeping old directories from serving beside moved ones. The probe requires that no other fault is active, but counted the move as over once its nodes ran.

**Fix.** After an address change, the probe runs only once every node knows that the takeover is over. Its limit and its faults are unchanged. The product still has the wait: see `TestKnownIssueMovedClusterNeedsBucket`.

**Test.** The seed passes with the change.
