# A Redis library's retry can overwrite a newer value

Found by a model-run audit of the promises. One of its two orders is fixed; the other is a limit of the fault model.

**Symptom.** The original runs last: a client timed out at a paused node, resent its `SET` to another and wrote a newer value. The resumed node then ran the original, in 3 of 3 runs. The resent command runs last: the reply was lost, and another client had written in between.

**Cause.** A node ran a command, and retried it for 10 s, even if its client had closed the connection. A resent command has no identifier.

**Fix of the first.** Before a write starts, and every 50 ms while it lasts, the node asks the kernel whether the client has closed or reset the connection after 500 ms without a reply. The connection's writes then end. A [pause of the node](redis-timeout-hidden-by-later-input.md) counts as waiting. An attempt that has already left for the leader, or a closure that a cut link hides, can still take effect late.

**Rejected.** Ending writes at every end of input would fail `nc -N` and clients that do not wait. A probe with TCP urgent data tells a half-close from a close, but a middlebox can move that byte into the replies.

**Why the second has no fix.** In execution 1, a client sends `SET k a`, the node applies it, and the reply is lost with the connection. Another client sets `b`, and the first one's library resends `SET k a` on a new connection. In execution 2 the library has no retries: the application sees the error, and makes a new call `SET k a` after `b` is acknowledged. All nodes receive the same bytes at the same times. Linearizability of the application's calls forbids the second effect in 1 if `a` was read before `b`, and durability and linearizability require it in 2. Refusing it is no way out: a node cannot know that a reply was lost, so it would refuse every write of an earlier value, which stock clients must be able to make. Redis has the same behaviour.

**Cost.** One system call for a connection's writes, at most every 10 ms; only on Linux. With TLS, a client that closes only its output gets errors for writes that have had no reply for 500 ms.

**Tests.** `TestWriteEndsWhenItsClientTimesOut`, `TestTimeoutIsDetectedBeforeInputIsRead`, `TestWriteIsRetriedIfInputEndsWithIt`, `TestFaultModelLimitClientRetryOverwritesNewerValue`.
