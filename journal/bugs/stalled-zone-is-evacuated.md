# A stall of all disks of a zone was evacuated too early

Found by a model's reading of the placement code.

**Symptom.** When all disks of one zone stalled, its replicas were copied to the other zones after `repair_delay`. A zone that is down gets `zone_repair_delay`, since copying it costs far more than waiting.

**Cause.** Only nodes that were down counted towards the outage of a zone.

**Fix.** Stalled nodes count too.

**Cost.** The ranges of a stalled zone lack one replica for longer, as they do if it is down.

**Test.** `TestStalledZoneIsRepairedOnlyAfterZoneRepairDelay`.
