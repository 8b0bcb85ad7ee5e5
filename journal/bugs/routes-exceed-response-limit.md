# The cached routes exceeded the limit of a response (B56)

**How it showed.** With 9,600 boundaries of 4,096 bytes, `range list` failed with `response has 78857990 bytes` whenever it fell back to a node's cached routes.

**Cause.** `node.get_routes` returned all routes of a span at once. The Go client's first call and its partition maps use the same method, so such a cluster could not be dialled either.

**Fix.** A response has at most 16 MiB of routes and names the next key, and `kv.CollectRoutes` serves all three callers. A client of 0.5 takes the first page for a list with gaps, which it already allows.

**Test.** `TestRoutesAboveResponseLimitAreLoaded`.
