# A cut-off node rejected a new token as unknown

Found by a model-run check of the clients.

**Symptom.** After `token create`, a node that had missed the change answered "unknown or revoked", which applications treat as permanent.

**Cause.** The node used its cached users for refusals as long as for admissions, five minutes.

**Fix.** The command waits 2 s for each node. So a node whose users were confirmed within 2 s has every token that a client can hold, and only such a node calls a token or a certificate's user unknown. Any other answers as unavailable, and the Go client tries another node.

**Rejected.** The node cannot accept the token: it has nothing that tells it from a guessed one. Signed tokens would need a secret on each node, and could not carry later rights.

**Cost.** A wrong token gets a retryable error from a cut-off node, while the system range has no quorum, and at times in clusters above 100 nodes, which confirm less often. A missed `user grant` is still denied, as documented.

**Test.** `TestUnknownCallerIsRetryableOnCutOffNode`.
