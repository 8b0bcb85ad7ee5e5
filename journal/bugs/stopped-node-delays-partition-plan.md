# One stopped node delayed `PlanPartitions` or made it fail

Found by a model-run check of the change that made it ask every node for routes.

**Symptom.** With one of three nodes stopped, each call took 2 s, and failed if its deadline was no longer than that.

**Cause.** The request to the node was retried for 2 s although the connection was refused. The call then failed on its ended context, although it had routes.

**Fix.** A node whose connection has failed or stalled is skipped. The refresh gets at most half the time until the deadline, and its end is no error.

**Cost.** The plan can miss a recent split that only skipped nodes know. A node that accepts a connection and stays silent still delays a call by up to 2 s.

**Tests.** `TestPlanPartitionsSkipsStoppedNode`, `TestPlanPartitionsSucceedsWithUnresponsiveNodeAndShortDeadline`.
