# The decommission of a silent node gave up its last copies

It was a known issue, with the argument that the command must finish for a dead node.

**Symptom.** The bucket had lost an object, and the only node with its hot copies was down during its own decommission. On its return it exited within seconds, and the manual said to delete its directory.

**Cause.** The command must finish, but the returning node need not exit. And if the loss is known, the command need not finish without consent.

**Fix.** A decommissioned node stays until it has no replica with uploaded data and no removed copy. While objects are lost, a silent node's decommission waits, and the command fails with a message that names `--accept-data-loss`. Retired files stay for as long.

A first patch waited only for removed copies, inside the loop that follows the system state. A node that restarts has not yet turned its replicas into copies, so it still exited. And routers forget a decommissioned node's address, so a restarted leader could not request the rebuild; it now takes the address from the node's record.

**Not possible.** If nothing has noticed the loss and the node never returns, its copies are gone. That is a limit of the fault model. A node that returns at another address exports its copies instead of rebuilding.

**Test.** `TestDecommissionedNodeChecksItsCopiesBeforeItExits` and `TestDecommissionOfDeadNodeWaitsWhileObjectsAreLost`; `TestLastCopiesSurviveDecommissionOfDeadNode` on real processes.
