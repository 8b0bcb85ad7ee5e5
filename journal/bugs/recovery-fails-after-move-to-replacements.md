# `recover range` failed when a healthy range moved to the replacements

Found by a model-run chain of random runbooks on five nodes, which checked the other fixes of `recover range`.

**Symptom.** The command exited with 4 and `range 2 has a leader, so some of the nodes [6 109 110] run although this command cannot reach them`. Nothing was lost, but the lost ranges were not rebuilt.

**Cause.** The replacements join as soon as the system range is rebuilt, and placement had moved a healthy range to two of them. The second list of replicas, behind the fence, counted only the nodes of the first survey.

**Fix.** That list also counts every node whose ID was issued after the survey. Such a node can only have become a voter through a working quorum.

**Left to [a later fix](recovery-fails-after-range-leaves-survivors.md).** If a healthy range leaves all survivors in those seconds, the command still fails, with `more ranges lack a majority than were reported`, and must be repeated.

**Cost.** None.

**Test.** `TestHealthyRangeMayMoveToReplacementsDuringARecovery` in `internal/operations/recovery`.
