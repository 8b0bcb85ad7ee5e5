# Cancelled gRPC reads leaked response memory

Found by a model-run check of the clients.

**Symptom.** After about 34,000 cancelled reads of 60 KB, a connection could read no such value.

**Cause.** A reservation ended when gRPC returned its buffer. grpc-go drops a response without that if the stream is reset just before the response is queued.

**Fix.** The buffer's first `Free` comes after that attempt and before the call ends. If the stream's context has ended by then, the reservation ends too. 395,000 cancellations left the connection usable.

**Rejected.** A cleanup function of the runtime waits for a collection, which an idle node runs every 2 minutes. Ending the reservation with the context would also end it for every response that is still queued.

**Cost.** It relies on the order in which grpc-go frees a message.

**Test.** `TestResponseOfResetStreamReleasesItsMemory`.
