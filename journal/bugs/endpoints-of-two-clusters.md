# Endpoints of two clusters were accepted, and writes went to the faster

**Found by** a model-run check of the clients.

**How it showed.** With one endpoint 60 ms away in each direction, `put --endpoints A,B` exited with 0 and wrote to B.

**Cause.** The comparison ignored an endpoint that had not answered within 100 ms, and all after the eighth.

**Fix.** The first answer lists that cluster's addresses. Every endpoint that is not among them is awaited until it answers or its connection fails, for at most half of the caller's timeout.

**Rejected.** Awaiting every endpoint would add 5 s to each command while one node is paused. Failing a running client when a later handshake names another cluster would stop it once an old address is reused; such a node already gets no request.

**Limit.** An endpoint that stays silent cannot be compared.

**Cost.** A silent endpoint that is an alias, such as a DNS name of a node that advertises its IP address, delays a start by up to 5 s instead of 100 ms.

**Tests.** `TestSlowEndpointOfOtherClusterIsRefused` and `TestSilentEndpointLeavesTimeForRequests` in internal/routing/router.
