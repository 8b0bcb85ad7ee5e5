# The Python client spread writes over two clusters

**Found by** a model-run test of the clients.

**How it showed.** With one endpoint of another cluster among four, 100 puts were acknowledged, and that cluster had 25 of them.

**Cause.** The client rotates over its endpoints, and the KV service had no cluster ID.

**Fix.** A `BatchGet` of no keys returns the ID in a header. The first call compares those of the endpoints that answer within 0.5 s of the first, and fails if they differ. Later calls carry the ID, and a node of another cluster refuses them without effect.

**Cost.** One more request to each endpoint for each client. Nodes of 0.4 neither report nor check the ID, so a client whose first call reaches only those stays unprotected.

**Test.** `test_calls_stay_in_one_cluster` in python/tests/test_failover.py.
