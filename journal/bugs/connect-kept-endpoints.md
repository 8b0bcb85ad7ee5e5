# `Connect` kept the slice of endpoints

Found by a model-run check of the clients.

**Symptom.** A client dialed an address that its caller had later written into the slice.

**Cause.** The router stored the slice.

**Fix.** It gets a copy.

**Cost.** None.

**Test.** `TestConnectCopiesEndpoints`.
