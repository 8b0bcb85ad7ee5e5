# TLS, users and rights

## Problem

One port carries peer frames, node-to-node method calls and clients' streams, and the same router code sends all requests. A client's request therefore
looks like a node's, and an administrator could have joined as a node or installed a snapshot. The main job allows TLS 10% and has 18 µs of CPU per put.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where TLS ends | Below the listener that splits peers from gRPC. gRPC receives the finished handshake through a small credentials adapter. | A second port for peers: node-to-node calls use gRPC, so the gRPC port must tell nodes from users anyway. |
| Telling a node from a user | One authority; a node's subject has `OU=tierkv-node`. A user's name only ever goes into `CN`. | Two authorities: twice the files and rotations. A reserved user name: one missed check at creation gives node rights. |
| Where rights are checked | Once, at the node that the client talks to. It forwards under its own certificate. | Carrying the user in each request, which costs bytes per put and protects nothing while nodes trust each other. |
| New methods and messages | Denied until a rule names them. | A flag on `kv.Method`: a request carries only the name, and one table is easier to audit. |
| Revocation | A connection stores credentials, not rights, and looks the user up once per frame or command. | Closing connections on a change, which needs a registry of them on three listeners. |
| Reload | Read the three files at each handshake, and parse them if the bytes differ. | A watcher or SIGHUP: a goroutine, a delay, and nothing for the client library. |
| Expiry of open connections | Not enforced. | Closing at expiry: a broken peer connection suspects the node at once, so every renewal would end in elections. |
| First user | A built-in `root`, by certificate. | A token printed by `init`: the call to `init` needs authentication too. |

A gRPC interceptor runs after a unary message of up to 65 MiB has been read, so authentication is in a tap, which sees only the headers. For the same reason the
gRPC health service needs credentials; probes use HTTP.

The router treated a rejected handshake as an outage, so a wrong token would have been `ErrUnavailable` after 30 s. It now fails at once if one node rejects the credentials
and no other connection is usable. One node with stale users or an expired certificate does not stop a client.

## The check of a put

Three runs each, on a machine with a load average near 30.

| Form of a user's rights | All keys | One prefix | 64 prefixes |
|---|---|---|---|
| Merged spans, binary search, two comparisons | 14 to 17 ns | 15 to 21 ns | 50 to 60 ns |
| Prefixes without nesting, one equality test, plain puts tested first | 4 to 5 ns | 8 to 10 ns | 37 to 50 ns |

The price: a scan must lie within one granted prefix, where merged spans also allowed one across `a` and `b`.

## The cost of TLS

Go writes each 16 KiB record with its own system call, so I expected buffering below TLS to matter. A scratch program sent messages over loopback, one at a time, and measured
the CPU time of both ends in ns per byte (three runs, same busy machine):

| Message | Plain | TLS | TLS, one write per message | Also buffered reads |
|---|---|---|---|---|
| 8 KiB | 2.5 to 3.1 | 2.8 to 4.0 | 3.0 to 4.0 | 3.2 to 3.9 |
| 32 KiB | 0.7 to 0.8 | 2.3 to 3.2 | 2.0 to 2.4 | 1.9 to 2.2 |
| 128 KiB | 0.4 to 0.5 | 2.2 to 2.4 | 1.6 to 1.9 | 1.4 to 1.8 |

A put crosses three connections with about 190 bytes each, so TLS should add about 1 µs, or 6% of the budget. Buffering would save a quarter of that at best, and was left out.

A reduced job (`bench layout dense --unpinned --meters 2000000 --ranges 600 --tiered-meters 60 --duration 8s`, data on tmpfs, 12 shared cores) agrees as far as it can.
In a profile at 150,000 puts/s, `crypto/tls` without its socket calls took 4.6% of a node's CPU, 3.1% of it in the cipher. Alternating runs at 100,000 puts/s were only noise:
32.7, 29.0 and 19.9 µs per put without TLS, and 24.3, 19.5 and 21.3 µs with it.

## TLS and RESP on an idle machine

Four alternating runs of the full dense job at 200,000 puts/s (10 s windows, no uploads yet), in µs of server CPU per put: 39.2, 37.8, 38.0 and 38.2 without TLS;
37.9, 39.3, 39.1 and 39.5 with it. The medians differ by 2.9%, half of the estimate above. The generator used 2.49 cores without TLS and 2.66 with it. The highest sustained rate was not compared.

`BenchmarkIngest`, in thousands of puts/s, in the same four runs:

| Callers | `Writer` | `BatchWrite` | RESP | RESP / `Writer` |
|---|---|---|---|---|
| 1 | 401, 379, 400, 412 | 211, 196, 205, 208 | 208, 200, 197, 194 | 52%, 53%, 49%, 47% |
| 16 | 933, 973, 890, 966 | 1,119, 1,026, 1,057, 1,071 | 1,334, 1,208, 1,167, 1,134 | 143%, 124%, 131%, 117% |

One RESP caller is at the target of one half, and under it in two runs. It is within 7% of `BatchWrite`, which also waits for each batch, so the gap is probably the caller's round trip and not the protocol.
On 12 saturated cores the figures were 106, 51 and 62 with one caller, and 120, 174 and 172 with 16.
