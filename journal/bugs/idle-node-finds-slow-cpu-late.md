# A lightly loaded node found its slow processor late

**Symptom.** In 4 of 40 schedules of `TestDegradedNodeLosesAndRegainsLeaders/CPU`, the node gave up its leaderships so late that writes still went to it 2 s after the fault.

**Cause.** Below 100 requests/s the monitor sets one timer per tick, which sees only the end of a pause. Its samples then depend on the phase of the pauses.

**Fix.** The wait before shedding counts a tick that is at least 50 ms late as two.

**Wrong guess.** More timers on a late node failed `TestOverloadedNodesAreGivenNoLeaderships` in 4 of 60 schedules, against none before.
