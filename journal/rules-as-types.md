# The safety rules are types

## The problem

The five features of 0.4 brought 46 losses, mostly because each call site could skip a safety check. A model-run review of 0.5 wrote a trial feature of two methods that omitted five rules, and the tests of the rules' own packages still passed.

| Rule | Why nothing failed |
|---|---|
| Verify a GET | `ReadRequest.Verify` was optional, and `Get` had none. A syntax test matched the receiver's name, so it caught `bucket.Get` and not `primary.Get`. It allowed 12 exceptions. |
| Respect the pin | Five callers checked it, each for its own kind of object. The client checked only ownership and `gc_paused`. |
| Fence a command | 9 of 74 mutating methods had a ticket. The others did not say what fenced them. |
| Count memory | A list of three names |
| Rights and audit | A list of names, which denied the rest, and a list of 13 verbs, which exempted `pause_and_prune` from the audit log |

## Methods

`kv.NewQuery` and `kv.NewCommand` take the rules as arguments, check them against the request's and response's types, and add the method to a table that the listeners consult by name. The conversion gave 84 queries and 86 commands. Twelve of those had been marked as read-only although they have an effect, such as a hold on a range. Of the commands, 9 have a ticket, 39 name the field that fences them, and 38 give a reason for having no fence. Three are exempt from the audit log. Three methods count in the response budget, and eight state their own limit.

| Option | Result |
|---|---|
| More fields in the struct, and a test that walks the registry | Rejected: an omission compiles, and fails only if the test's node registers the method. |
| Unexported fields with accessors | Rejected: every use of `Name` changes. An embedded unexported pointer keeps those, and forbids the literal too. |
| Look the rules up in the node's registry | Rejected: authorization and audit run in the listeners, also before the node has joined a cluster and registered its handlers. The table is global, and written only while packages initialize. |
| A fence as free text | Rejected for the fenced methods: the name of a field can at least be checked. |
| The response budget for every response with bytes | Rejected: a call without room is run again, which only a query may be, and the chunks of catch-up would wait behind users' reads. |

The types cannot prove that a handler compares the field that it names, or that a query has no effect. They make the author state it where a reviewer sees it.

The classification found three bugs: [a delayed report undid `bucket accept`](bugs/delayed-report-undoes-bucket-accept.md), [a repair from unverified copies was not audited](bugs/unaudited-repair-from-unverified-copies.md), and [an import's method ran outside its span](bugs/import-method-routed-outside-its-span.md). A delayed `range.transfer_leadership` can follow a later one; it stays unfenced, since leadership can move at any time.

## GETs

`Client.Read` takes its verifier as an argument. Five reads could not use one verifier, since they keep the intact parts of a body or compare several bodies; two others bypass the client. They get an `UnverifiedBody`, whose bytes only a verifier can reach. One exemption remains: a node returns a backup's chunk unverified, because only the whole object has checksums, which the command verifies.

No caller had used unverified bytes. The purge's read of a directory failed on a corrupt transfer, and now reads again. `verify` read an object's last byte for its size, and now sends a HEAD.

## Deletions

The proposal was to pass each object's epoch to `Delete`. That leaves the caller free to pass a wrong one, and three of the five kinds of object have no epoch. `deletion.Rules.Authorize` takes only names instead: each shows its cluster, its kind, and its epoch or time, and an unknown name is refused. The rules come from the system leader with the renewal of the ownership token, which a pin precedes. Callers leave out pinned objects with the same function. No caller had lacked a check of the pin that it needed, but the collector had made its checks before the renewal.

## Each omission by itself

The trial feature no longer compiles. A corrected version of it passed, and then got one omission at a time.

| Omission | Result |
|---|---|
| `Get`, or `Read` without a verifier | Does not compile |
| A verifier that is nil, or that ignores the body | `TestEveryGETIsVerified` fails. |
| No argument for rights, audit record, fence or memory | Does not compile |
| A zero value for rights, audit record or fence | The program panics at its start, and so does every test that links the package. |
| `FenceByTicket` for a request without a ticket | The same |
| `MetadataMemory` for a response of bytes | The same |
| A deletion without a check of the pin | `TestNoDeletedNameIsWrittenAgain` fails, as for any new caller of `Delete`. The check can no longer be omitted: `TestClientOfNodeRefusesPinnedAndUnknownObjects` makes that call and is refused. |

## The listings of s3sim

Each listing read and sorted the whole directory, which stopped the tests of long histories. An index that only the server maintains would miss the files that tests and users remove or copy in, and the directory's modification time cannot tell their changes from its own. So each listing first drains inotify's queue into a B-tree, and reads the directory only after an overflow, or without inotify.

| Objects in the bucket | A listing of 10 of them, before | After |
|---|---|---|
| 1,000 | 0.55 to 1.1 ms | 0.026 to 0.043 ms |
| 100,000 | 77 to 101 ms | 0.024 to 0.041 ms |

These are three alternating runs of `go test ./internal/devtools/s3sim -bench ListPage` on tmpfs, on a busy machine.
