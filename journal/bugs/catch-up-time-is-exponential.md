# The catch-up time was exponential in the write rate

Found by a model-run check of a cluster under steady load.

**Symptom.** A node that was down for 10 s was ready after 26 s without writes, and after 158 s with writes at twice `snapshot_rate`.

**Cause.** A range that waited for its turn sent nothing, so its new writes became backlog and counted against `snapshot_rate` too.

**Fix.** Entries that a range logs while its backlog waits are added to the worker's allowance, since a current member would have received them anyway. A congested link or receiver still defers them.

**Rejected.** A credit for each replica made every first append free, so all waiting ranges started at once: a backlog of 20 s took 7 s.

**Cost.** During a catch-up, a leader sends `snapshot_rate` plus the write rate. A range that falls back to a snapshot is paced as before.

**Test.** `TestNewWritesDoNotProlongACatchUp`.
