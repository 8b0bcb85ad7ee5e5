# Unsent input hid the timeout of a Redis client

Found by a model-run check of the servers.

**Symptom.** A client sent a pipeline of 300 KB to a paused node, timed out, closed and wrote a newer value elsewhere. The resumed node ran the pipeline, in 3 of 3 runs.

**Cause.** The FIN waits behind input that exceeds the receive window, so the socket is still open when the first commands start.

**Fix.** After a pause of 500 ms, a connection with at least 8 KiB of unread input has its writes refused. The next reply is the probe: a closed socket answers it with a reset, and an open one acknowledges it.
The session polls `SIOCOUTQ` for that, and reads input into its backlog meanwhile.

**Rejected.** Reading all pending input before any write starts: no event says that the client has nothing more to send, and the input can exceed any budget.
Refusing on every connection that has waited: a FIN behind little input has arrived, so ordinary requests would fail at each pause for nothing.
Refusing without waiting for the acknowledgement: a delayed ACK of 40 ms would fail a whole pipeline instead of one part.

**Cost.** A client that still waits gets `-UNAVAILABLE` for the writes of one part, and can get `-UNKNOWN` for those that were in flight at the pause.

**What remains.** A running node retries a write for 10 s, and sends no reply meanwhile that could reveal a hidden FIN. Refusing there would fail long pipelines at every failover. The documents ask for a client timeout above 10 s.

**Tests.** `TestTimeoutBehindUnsentInputStartsNoWrite`, `TestPauseRefusesAtMostOnePartOfAWaitingClient`, `TestInputAfterAPauseIsNotRefused`.
