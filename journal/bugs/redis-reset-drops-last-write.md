# A Redis client that read no replies lost its last write

Found by a model-run check of the servers, as a regression of the [detection of timeouts](redis-retry-overwrites-newer-value.md).

**Symptom.** A client sent two `SET`s 0.2 s apart and closed without reading. The second took effect in 3 of 30 runs. It was not acknowledged, but the previous release applied all 30.

**Cause.** Closing a socket with an unread reply sends a reset, and the node took every reset for a timeout.

**Fix.** A reset ends a connection's writes only once they have waited for 500 ms. All 30 take effect.

**Cost.** The kernel does not report the time of a reset, so such a client's writes are retried for 500 ms, not 10 s. As after a FIN, a client with a timeout below 500 ms is not detected at once.

**Test.** `TestResetEndsOnlyWritesThatHaveWaited`.
