# The Python client chose endpoints that could not answer

**Found by** model-run tests of the clients, and of rolling restarts.

| How it showed | Cause | Fix |
|---|---|---|
| About 12 `OutcomeUnknownError`s for each graceful restart | The channel's state came late from a polling thread, and a failure to connect counted as unknown | The state is at most 10 ms old, and the load balancer's own failure means no effect |
| Beside a silent node, a third of the first calls failed or took 15 s | Without a connection, any endpoint was chosen | The call waits for the first connection |
| After 30 idle minutes, only one endpoint was used | gRPC closes idle channels, and only a call reopened one | Each check of a state reconnects |
| Replacing the authority locked out running clients | The TLS files were read once | An endpoint rereads them while it is not connected, and when its credentials are rejected |

A model-run check of the reload found two more bugs, both fixed and tested: an empty or zero-filled key file made gRPC abort the process, and of several threads only the one that reloaded the files repeated its call.

**Rejected.** Checking the state at each call: each check releases the interpreter's lock, and 16 threads lost a fifth of their rate.

**Cost.** Up to a tenth more CPU time for a get in Python. The load balancer's failure is recognized by its text. If that changes, the outcome is unknown again, which is safe.

**Tests.** `test_write_that_finds_its_connection_closed_has_no_effect`, `test_calls_avoid_a_failed_node`, `test_call_reconnects_every_idle_channel` and `test_client_rereads_its_tls_files` in python/tests.
