# The restart of the largest zone failed every other node's probe (H45)

**Found by** a model-run test with zones of 5, 2 and 2 nodes.

**How it showed.** `/readyz?scope=node` failed on all running nodes, so a load balancer had no backend, although every range served.

**Cause.** The probe counted silent peers, to detect a node that is cut off.

**Fix.** With most peers silent, the probe still passes if most of the node's ranges have a majority among the others.

**Test.** `TestNodesServeWhileLargestZoneIsDown`.
