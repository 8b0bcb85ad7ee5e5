# Unsent input hides the timeout of a Redis client

Found by a model-run check of the servers. Open.

**Symptom.** A client sent a pipeline of 300 KB to a paused node, timed out, closed and wrote a newer value elsewhere. The resumed node ran the pipeline, in 3 of 3 runs. One `SET` of 1 MiB did the same before the wait was [measured from the pause](redis-timeout-hidden-by-later-input.md), and has no result since.

**Cause.** The FIN waits behind input that exceeds the receive window, so the socket is still open when the first commands start.

**Not tried, for lack of time.** After a pause, read all pending input into the backlog before any write starts.

**Test.** `TestKnownIssueUnsentInputHidesClientTimeout` is expected to fail.
