# A graceful stop cut pipelines that took over 3 s

**Found by** a model-run check of the clients.

**How it showed.** The node answered a prefix and closed. redis-py and go-redis discard all replies of such a pipeline, so a resend repeated the writes that had taken effect.

**Cause.** The stop assumed clients that keep the replies which they did get. It also gave a client only 250 ms between two segments, even within a command.

**Fix.** A pipeline gets a reply for every command. Commands start for 15 s, and later ones get `-UNAVAILABLE`, which has no effect and which neither library retries. From 22 s, a value for which the socket has no space is replaced by that error, so that a slow reader reaches the end.
The node waits for the rest of an incomplete command, and for 1.5 s after the last input of a client that has pipelined writes.

A client that multiplexes callers never pauses, and would get errors where a resend succeeds. So from 12 s the node reads ahead without replying. If the input ends, it runs all of it and closes. If it still arrives at 14 s, with its pauses at the ends of lines, the node closes without running it. A pipeline on a slow link pauses anywhere, and continues.

**A wrong first version** read ahead only if most batches had ended with the input. A model-run check streamed 2 MB/s with 10 ms between nodes, which it took for a pipeline, and got errors for 15 s.

**Rejected.** A hold of several seconds exceeds the default read timeouts of Jedis (2 s) and go-redis (3 s), whose resend is the same bug. Refusing input that follows the last reply gives an error to every busy client of a rolling restart.

**What no fix covers.** A client that pauses between two commands sends the same bytes as one that has finished, and TCP does not show whether it has read its replies. A stop must end, so some pause is always too long (`TestKnownIssueStopCutsPausedPipeline`).
For the same reason, input that arrives after the close still [resets the connection](stop-resets-slow-reader.md).

**Cost.** The last replies of a client that pipelines writes are held for up to 1.5 s instead of 250 ms. A streaming client delays the stop by up to 14 s instead of 3 s, and has no reply in the last two. The bound of 32 s is unchanged.

**Tests.** `TestStopExecutesALongOrPausedPipeline`, `TestStopRefusesTheCommandsOfAPipelineThatOutlastsItsGrace`, `TestStopGivesAStreamingClientNoError`, `TestStopAnswersExecutedWritesOnASlowLink`.
`TestStopAnswersEveryCommand` used to require the cut.
