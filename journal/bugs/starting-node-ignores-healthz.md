# A starting node did not answer `/healthz`

**Found by** a model-run check of moves.

**Symptom.** A moved node that [waited for the bucket](moved-node-starts-without-bucket.md) accepted HTTP connections and never replied, so a liveness probe would restart it.

**Cause.** The HTTP server started after the node.

**Fix.** It starts first. Until the node has started, `/healthz` passes, `/readyz` returns 503, and other requests wait as before.

**Cost.** A probe of `/healthz` no longer ends a start that hangs.

**Test.** `TestHTTPAnswersOnlyProbesDuringStart`.
