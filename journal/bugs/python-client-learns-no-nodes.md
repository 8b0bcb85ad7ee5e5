# The Python client never learned new nodes (H51)

**How it showed.** After nodes 1 to 3 were replaced by 4 to 6, a running client raised `UnavailableError` while health was `ok`. The manual promised that running clients learn new addresses, which only the Go client did.

| Option | Outcome |
|---|---|
| Spread calls over all members, as the Go client does | Rejected: a program behind a load balancer may not reach the members' own addresses, and 600 nodes would need 600 channels. |
| Refresh in a background thread | Rejected: it would keep gRPC running through a fork. |
| Ask during a call every 2 s, and use the answer only once no endpoint works | Chosen. A read of no keys returns the 16 newest addresses in a header. Every call names its cluster, so a reused address is refused. |

**Limit.** A client that makes no call while all nodes that it knows are replaced learns nothing.

**Test.** `test_client_learns_the_other_nodes`. A model-run test that decommissioned all three endpoints of a writing client also passed.
