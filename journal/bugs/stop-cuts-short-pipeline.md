# A graceful stop cut short pipelines, so clients repeated writes that had taken effect

Found by a model-run check of the clients, before any release had it.

**Symptom.** During a rolling restart, a node answered the `SET` of `SET k new IFEQ old; GET k`, dropped the `GET` and closed. redis-py and go-redis then report an error for the whole pipeline. The resent `SET` failed its condition in 29 of 72 resends.

**Cause.** At a stop, a batch at once dropped every command after the last started one, and a command that waits for an earlier one of its key has not started. That assumed clients that keep the replies which they did get.

**Fix.** For the first 3 s of the drain's 10 s, commands start as usual. The session also reads on while a command is incomplete or the last read filled its buffer, so that a pipeline of several batches finishes. It never reads after it has discarded input.

**Rejected.** Starting commands until the drain's deadline leaves the last ones no time, which turns a safe resend into an unknown outcome.

**Limit.** A pipeline that needs more than 3 s, or whose replies block the connection while it is still being sent, is cut as before. A pause between two commands looked like its end, until [stop-cuts-pipeline-between-parts.md](stop-cuts-pipeline-between-parts.md).

**Cost.** A client that streams commands delays the stop by 3 s.

**Test.** `TestStopFinishesAPipelineInProgress`.
