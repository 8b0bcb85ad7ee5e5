# Concurrent calls of `Writer.Flush` returned nil for failed writes

**Found by** a model-run check of the clients.

**How it showed.** Eight goroutines waited in `Flush` for eight puts, which all failed. Seven calls returned nil.

**Cause.** All calls shared the writer's first error, and the first to wake cleared it.

**Fix.** Each call starts with a copy of that error, and gets every failure that happens while it waits.

**Limit.** A `Flush` that begins after another has returned an error does not repeat it, as documented. Goroutines that need their own results use `OnResult`.

**Cost.** None.

**Test.** `TestEveryConcurrentFlushReportsFailedWrite` in client.
