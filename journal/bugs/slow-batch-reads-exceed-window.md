# Cold reads of a BatchGet exceeded its window

Found by a model-run check of the pipeline fixes, before any release had it.

**Symptom.** With the bucket paused, 40 `BatchGet`s of 10,000 cold keys took about 500 MiB of a limit of 256 MiB. With the bucket throttled to 200 requests/s, 8 batches of 800 cold keys made the `GET`s of other clients time out.

**Cause.** Under a shared deadline a read left the window after 100 ms while still in flight, so a whole batch was soon in flight. The earlier fix covered only RESP.

**Fix.** Every read stays in the window until it ends. Only slow writes leave it. The results are allocated after the reads.

**Left open then.** The 40 batches took 306 MiB ([keys-of-batches-exceed-memory.md](keys-of-batches-exceed-memory.md)), and other clients still timed out on the throttled bucket ([batches-fill-throttled-bucket.md](batches-fill-throttled-bucket.md)).

**Rejected.** Halving the window at a mean latency above 1 s or 400 ms left 2 or 0 failed cold `GET`s instead of 5, but a hot `GET` still timed out waiting for response memory. It would also reduce the window to 4 on a bucket that is merely slow.

**Cost.** Once unreadable keys filled the window, the remaining keys failed even if they were hot, until [unreadable-keys-fill-the-window.md](unreadable-keys-fill-the-window.md).

**Test.** `TestSlowReadsOfABatchStayInTheWindow`.
