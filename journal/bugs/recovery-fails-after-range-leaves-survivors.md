# `recover range` failed when a healthy range left all survivors

**Found by** a model's reading of [the first fix](recovery-fails-after-move-to-replacements.md), and then by a test.

**Symptom.** The command exited with `more ranges lack a majority than were reported`, and had to be repeated. Nothing was lost.

**Cause.** The second list of replicas comes from the survivors of the first. A range that had moved to new nodes alone was in none of their answers.

**Fix.** The command asks the leaders of such keys for their descriptors, and fails only if one does not answer within 10 s. It still replaces only keys that it has reported.

**Cost.** A real second loss is reported 10 s later.

**Tests.** `TestHealthyRangeMayLeaveAllSurvivorsDuringARecovery` in internal/operations/recovery. `TestRangeThatLosesItsMajorityDuringARecoveryIsNotReplaced` checks the refusal.
