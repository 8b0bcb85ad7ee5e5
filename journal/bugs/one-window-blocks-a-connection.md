# Waiting requests blocked their whole connection

Found by a model-run check of ranges and of client histories.

**Symptom.** Two nodes that owed each other eight snapshots failed all forwarded gets and restarted their transfers; with the third node down, most ranges accepted no write. Three conditional writes of 4 MiB that waited for the bucket delayed every put of their client by 3 s.

**Cause.** A connection had one queue and one in-flight window of 8 MiB. An offer carried 1 MiB and stayed in flight until its chunk requests, which waited behind it, had finished.

**Fix.** Urgent methods, small methods, large methods, conditional writes and other data requests each have a queue and a window. An offer carries at most 64 KiB of tables, unless it has overflow tables.

**Rejected.** Not counting sent methods would leave the slot index unbounded. A larger window only raises the number of offers that it takes.

**Cost.** A connection can have five windows in flight, in practice two. Conditional writes still share one window with each other.

**Test.** `TestFullWindowBlocksNoOtherClass`.
