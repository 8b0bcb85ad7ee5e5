# A delayed leader zone, or interruption of feeds, undid a later command

**Found by** a model-run review of the design, and shown on real processes.

**How it showed.** A request of `PlanPartitions` arrived after `ClearLeaderZones` had succeeded, and 23 to 30 of 30 leaders moved to the cleared zone. `node confirm-disk --accept-data-loss` interrupted a feed that was created after it, in 3 of 24 rounds without any delay.

**Cause.** Neither request named the state that its sender had seen.

**Fix.** A range counts its changes of the leader zone, and a request names the next count. The client also sends a zone that the range has already, since only that cancels earlier attempts. An interruption names the feeds that the confirmed node knew.
Waiting for the interruption in `confirm-disk` was rejected: the system range may need further confirmations first.

**Test.** `TestDelayedLeaderZoneDoesNotUndoClear`, `TestDelayedInterruptionSparesLaterFeed`.

**Cost.** Each `PlanPartitions` with zones, and each `ClearLeaderZones`, logs one entry in every range of its prefix. Both fences need cluster version 5; before that, an interruption is dropped only if all of its feeds are interrupted or deleted.
