# A RESP pipeline stalled after the backlog budget had been briefly full

Found by a model-run check of the fixes of the RESP server.

**Symptom.** Another connection held the node's backlog budget for 4 s. A pipeline of 21 MB that began meanwhile was reset after 30 s, with about 5,000 writes executed and 123 answered.

**Cause.** The session tried to acquire the budget without waiting, and gave up for the rest of the write. That write could end only after the client had finished sending.

**Fix.** The session waits for the budget until the write ends or the node stops.

**Limit.** Pipelines that together exceed the budget are [refused](pipeline-above-backlog-stalls.md) after 5 s.

**Cost.** None.

**Test.** `TestBacklogResumesWhenItsBudgetIsReleased`.
