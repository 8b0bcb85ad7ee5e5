# Python package

**Problem.** Billing and fraud programs generated stubs and wrote their own retries on status codes. The code alone does not say whether a write had an effect.

**Several endpoints.** One channel with all addresses is the least code, but gRPC's static resolver takes only IP addresses, and TLS then checks one name for all nodes. So each endpoint has a channel.
A call that fails to connect has the same status as one whose connection broke, which would make every write to a dead node unknown. `wait_for_ready` only turns that into a deadline error.
The client therefore prefers connected channels, and sends an empty `BatchGet` before a write on any other. That also gives a TLS failure its cause.

**Generated messages** are committed, and CI compares them with the `.proto`. A build hook would need `grpcio-tools` and a file outside the package at each installation.

**Speed.** One thread, in batches of 2,000 reports, 10% late and 10% repeated, parsed as in `examples/python/ingest.py`. The client and three nodes shared three busy cores; the two kinds alternated.

| Reports | Plain batches, reports/s | Atomic and newest-wins |
|---|---|---|
| 22,000 | 30,400, 34,000, 49,100 | 27,900, 36,100, 35,700 |
| 220,000 | 35,200, 39,800, 46,300 | 36,000, 36,300, 35,900 |

The medians' ratios are 105% and 90%; the worst pairs 73% and 78%. A hot scan of 1.45 million rows gave 470,000 rows/s as an iterator and 500,000 as Arrow, and one of 22,000 rows 250,000 and 190,000.
