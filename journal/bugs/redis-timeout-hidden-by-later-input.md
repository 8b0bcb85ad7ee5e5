# Later input hid the timeout of a Redis client

Found by a model-run check of the servers, as two gaps in the [detection of timeouts](redis-retry-overwrites-newer-value.md).

**Symptom.** A client timed out at a paused node, closed, resent its `SET` elsewhere and wrote a newer value. The resumed node ran the original if the client had kept sending other commands, or had sent its closing TLS alert less than 500 ms before.

**Cause.** The wait was measured from the kernel's time of the last input, not from the oldest unanswered command.

**Fix.** The wait starts at the earliest time at which the commands in progress can have arrived: the previous read if this one did not block, or the start of a pause, which a ticker detects. Both orders went from 3 of 3 runs to none.

**A wrong first attempt.** One run refused the writes of a half-closed client that read slowly. Its window updates can pass for a late FIN, so only the first check after the FIN now measures its time.

**Cost.** A ticker of 50 ms. The node does not know when input arrived during its pause. So a client that sends and closes at once, 500 ms or more into a pause and after its last reply, counts as timed out: its writes are refused, and none was acknowledged.

**Tests.** `TestTimeoutDuringPauseIsDetectedDespiteLaterInput`, `TestAcknowledgementAfterEndOfInputIsNoTimeout`.
