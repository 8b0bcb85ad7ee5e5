# Idle clients kept a restarted peer out of the node port

Found by a model-run check of the limits.

**Symptom.** With `ulimit -n` at 1024 and 300 idle Go clients for each node, a restarted node had not rejoined after 45 s. After the second restart all nodes ran and writes failed.

**Cause.** Peers and clients shared one count. A new connection replaced only one without input for 31 s, and an idle client refreshes its addresses every 2 s. The listener decided before it knew the sender.

**Fix.** An eighth of the port's connections, at most 256, are for candidates, which arrive while all other slots are taken. The decision follows a peer's first byte or the first gRPC call. A node then replaces the client with the oldest input, and a client is closed before anything of it runs. A new candidate replaces the oldest, so silent ones block nothing. With TLS only a node certificate counts.

**Rejected.** Ignoring address refreshes as activity leaves busy clients able to fill the port. Fixed slots for nodes need the cluster's size, which the listener does not know. Letting every new connection replace a client would make excess clients break each other's calls.

**Cost.** Clients get up to 256 fewer connections. A replaced client reconnects or uses another node. A refused one costs a TLS handshake. A peer needs another attempt if more connections arrive during its handshake than there are candidates.

**Tests.** `TestRouterOfPeerReplacesClientOfFullNodePort`, `TestFramesOfPeerReachFullNodePort`, `TestClientIsNotServedByFullNodePort`.
