# Retries reused the bucket connection or address that had failed

**Symptom.** A server answered 503 on its open connections while new ones worked, as after a DNS change. Nothing was uploaded for 120 s.

**Cause.** `http.Transport` keeps a connection after any complete response, and takes the most recently used one first. A new connection also goes to the first address that accepts it.

**Fix.** `s3Transport` closes a connection after any error that does not describe an object, and dials the addresses of a host in the order of their last failure.
Three consecutive failures close the idle connections, since the breaker's five probes a second would need 100 s for 512 of them. HTTP/2 is off, since it keeps its one connection after a timeout.

**Rejected.** Closing all idle connections after each 503 would turn sporadic throttling into a TLS handshake for every request.

**Cost.** A request can take a connection just before it is closed, and is then retried. An unreachable first address delays a dial by 1 s, once in five minutes.

**Tests.** `TestRetriesLeaveConnectionsThatKeepFailing`, `TestRetryDialsAnotherAddress`.
