# A client with a reissued certificate failed at a later change of leader

Found by a model-run check of the clients.

**Symptom.** A Go client already worked with the certificate of a user that had been deleted and created again. When its leader stopped, 3 to 6 of 12 clients failed at once with `ErrUnauthenticated`.

**Cause.** Their idle connections had been rejected and closed, and nothing dialled again. A new connection inherits that rejection, which ended the call before the dial had an answer. [The earlier fix](client-ignored-reissued-certificate.md) covered only a busy connection.

**Fix.** A rejection keeps the time of its dial, and ends a call only if no newer dial was possible when the call first failed.

**Rejected.** Forgetting all rejections at a successful handshake: an old connection can be rejected after it.

**Cost.** A call with revoked credentials can wait for one dial before it fails.

**Test.** `TestEarlierRejectionDoesNotFailACall`.
