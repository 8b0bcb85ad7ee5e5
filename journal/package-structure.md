# Package structure

## Problem

`internal/` had 77 flat directories on 20 import levels. No package owned a read: `multiraft` searched the tables, and `explain` did so again.
The public client imported `rpc`, which imported `audit` and through it Raft, the engine and 116 packages of the AWS SDK.
`slot`, `lease`, `stamp`, `floor` and `snapshot` each had several meanings, and named snapshots would add another.

## Decision

Ten ordered groups, with a test of the order. Package names stay, so the move changed only paths. `routing` precedes `storage`, which keeps storage out of the client.
Four of 654 imports violated the order:

| Import | Fix |
|---|---|
| `rpc` to `auth` and `audit` | The server half became `server/rpcserver`. |
| `engine` to `rangestate` | `replication/hotlist` divides a hot list by the range's state. |
| `multiraft` to `cold` | `tiering/rangeread` owns gets, scan pages and the search of `explain`. `node` injects it as a `nodeapi.RangeReader`. |

`replication/replicarecord` holds the WAL and checkpoint records, which a new write path must change. `replica.Host` is composed of five interfaces.

The client's dependencies fell from 504 packages to 353, none from AWS. Simulator seeds 1 to 20 had identical traces before and after the renames and the first three extractions.

## What went wrong

- The first comparison of traces differed for every seed. Its baseline preceded an unrelated change of the peer links; against the right parent they were equal.
- The schema test lists Go names beside CBOR keys, so renaming `kv.Stamp` changed the files of released versions. The keys and types are the same.
- `fencing.IsUnknownMethodDenial` was to be deleted as code for old releases. A rolling upgrade needs it, since nodes of 0.3 lack each new method.
- Deleting the router's branches for the five capabilities would have made a new client reconnect to a node of 0.2 without end. One check in the handshake now refuses such a node by name.

## Not done

Raft snapshots and the hot store stay in `multiraft`: they call about 22 and 31 of its other methods, so a package would need an interface as wide.
