# A running client never used a reissued certificate

Found by a model-run check of the clients.

**Symptom.** After a user was deleted, created again and given a new certificate, a running Go client failed for good.

**Cause.** The files are read only for a new connection, and a rejected one stayed open.

**Fix.** A connection that gets a rejection takes no new requests, and closes once none is in flight. Closing it at once would make the outcome of those unknown.

**Cost.** A client with rejected credentials keeps reconnecting.

**Test.** `TestRejectedCredentialsCauseNewConnection`.
