# Nodes opened no steady log after a clean stop of the cluster

Found by a model-run check of [steady logs](../steady-logs.md), before any release had it.

**Symptom.** After a stop and start of all three nodes, two appended no steady entry for the rest of their processes' lives. Every answer was right.

**Cause.** A node that only the record of its shutdown has confirmed may be an old copy for as long as it runs. Logs were refused on the whole node in that state, although the filter for old copies ends for each range once it has met a quorum.

**Fix.** A log opens once that filter no longer applies to the members whose messages it would take.

**Test.** `TestSteadyLogsOpenAfterAStopOfAllNodes`.
