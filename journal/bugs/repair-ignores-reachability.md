# Repairs ignored who could reach a node

Found by a model-run check of a utility's workload.

**Symptom.** A node with a blocked port was down in `status`, but its replicas were never replaced. Nor were those of a node whose disk stayed stalled. A repair or decommission retried for ever a receiver that the range's leader could not reach.

**Cause.** A node was live while its reports arrived, and those use its outgoing connections. The planner did not know why a move had failed, and chose the emptiest node again.

**Fix.** The coordinator calls the address of a node that most of its peers report as unreachable, and counts it as down until it answers there. A range remembers the receivers that its leader could not reach. Its repair then takes another receiver that spreads it as well over zones, or else another leader. A disk that is stalled for `repair_delay` loses its replicas.

**Rejected.** The peers' reports alone end with the repair, so the node would get replicas again. Avoiding a receiver after any failure would discard the progress of a slow copy.

**Cost.** One call a second to each blocked node. A new system leader must find the fault again.

**Tests.** `TestNodeWithStalledDiskIsRepairedAfterDelay`, `TestNodeWithBlockedAddressIsRepaired`, `TestRepairAvoidsReceiversThatLeaderCannotReach`.
