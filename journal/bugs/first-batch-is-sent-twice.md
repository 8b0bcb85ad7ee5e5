# `batch write` sent its first batch twice

**Found by** a model-run check of the clients.

**Symptom.** At 10 Mbit/s, 21 MiB of values exceeded the 30 s of a batch, and the command exited with 4 on a healthy cluster.

**Cause.** Unlike the Go client, the command loaded no routes. The whole first batch went to any node, which redirected it.

**Fix.** It loads the routes before its first batch of writes. The same input takes 18 s and is sent once. `put` still learns its one route from a redirect.

**Cost.** One request, whose response grows with the number of ranges.

**Test.** `TestFirstBatchIsSentWithRoutes`.
