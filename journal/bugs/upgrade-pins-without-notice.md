# The upgrade steps omitted that an upgrade from 0.1 pins all objects

**Found by** a model-run test of upgrades.

**How it showed.** No removed value left the bucket afterwards. Only a notice of `status` named `gc unpin`.

**Cause.** Release 0.1 leaves no record of its machine, so the restart looks like the start of a copy. The pin is right.

**Fix.** The changelog and the runbook have the step.

**Check.** Three real nodes of 0.1 that were restarted in place with 0.5 reported `objects_pinned`; three of 0.2 did not. No automatic test covers the text.
