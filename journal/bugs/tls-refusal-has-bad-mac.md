# A Redis client above the connection limit got "bad record MAC"

**Found by** a model-run test with 2,500 TLS connections on a node without spare CPU time.

**Cause.** The handshake and the refusal shared a deadline of 1 s. If it passed between them, TLS counted the refusal's record without sending it, and the client could not decrypt the closing alert.

**Fix.** The handshake's input has 5 s and the output 30 s. The second for the client's remaining input starts after the refusal.

**Cost.** A refused client that sends no handshake keeps its descriptor for 5 s instead of 1 s. More refused handshakes complete: on two CPUs with 2,500 clients that reconnect at once, 1,900 to 2,400 commands succeeded in 10 s, against 2,400 to 2,700 with 1 s.

**Test.** `TestRefusalFollowsASlowTLSHandshake`.

A second test stalled 3,400 refused handshakes, which took the RSS to 134 to 155 MiB at a limit of 128. Only 128 refusals at a time now get the 5 s (`TestFewRefusalsWaitForStalledTLSHandshakes`).
