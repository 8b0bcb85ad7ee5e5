# A recovery point had users from minutes before its time

**Found by** a model-run reading of [the wait for slow uploads](slow-upload-omits-range-deletion.md), which had widened it.

**Symptom.** In a simulated cluster, a user was deleted and a setting changed while a cycle awaited an upload. `recover range` undid both, although they preceded the point's `TIME`.

**Cause.** The point stored the system state from the start of its cycle.

**Fix.** It stores the state that the cycle reads after its walk. That has the same epoch, so no restore or recovery has begun in between.

**Unchanged.** Manifests can still be older than `TIME`. That time must stay an upper bound, since operators choose a point from before a mistake by it. The reported loss counts from the cycle's start at the latest.

**Test.** `TestPointHasUsersAndSettingsOfItsTime`.
