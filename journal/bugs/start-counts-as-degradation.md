# A node declared itself degraded by its own start

**Found by** model-run tests of restarts under load.

**How it showed.** A restarted node led nothing for up to 25 s. After a restart of all nodes, one or two of six had a finding of under a second, such as 65 ms against 6, and shed all their leaderships.

**Cause.** The delays of the replay, the catch-up and the elections filled the monitor's windows, and counted as recurring stalls.

**Fix.** Until 5 s after its catch-up, a node ignores its wait for a processor and its stalls, and syncs or round trips below 200 ms. It then discards those samples.

**Cost.** A moderate fault of a restarted node is found up to 6 s after its catch-up. The real restarts were not repeated for this change by itself.

**Tests.** `TestOwnStartIsNoDegradation` and `TestFaultsAreFoundDuringOrAfterTheStart`.
