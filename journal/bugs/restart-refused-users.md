# A restarted node refused gRPC calls until it had confirmed its users

Found by a model-run check of the clients.

**Symptom.** With TLS and 150 ms between nodes, a rolling restart failed puts that had 30 s left.

**Cause.** The node serves after 1 s at most, and refused every user until the first confirmation.

**Fix.** A call of a stored user waits up to 10 s for it, and is then authenticated as usual. A longer wait before serving was rejected: after a restart of all nodes, the confirmation needs the other nodes' listeners.

**Cost.** A node that starts cut off refuses such calls 10 s later. It buffers their messages meanwhile, also for a user who was deleted while it was down.

**Test.** `TestCallWaitsForFirstConfirmationOfUsers`.
