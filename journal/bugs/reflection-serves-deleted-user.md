# A restarted node served gRPC reflection to a deleted user

Found by a model-run check of the clients.

**Symptom.** A user was deleted while a node was down. The node started cut off from its peers, and listed its services for the old token. No keys were exposed.

**Cause.** A regression: the tap admits any stored user until the first confirmation, and only unary calls and routers' streams authenticated again.

**Fix.** Every other stream waits for the confirmation and authenticates before each message that it sends. That also covers the health service's `Watch`, and streams that were open at a deletion.

**Rejected.** Making routers' streams wait too would delay the Go client, which moves to another node after a refusal.

**Test.** `TestStreamAnswersOnlyConfirmedUser`.
