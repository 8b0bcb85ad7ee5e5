# Cluster version 6

**Problem.** Release 0.6 needs new formats, and its changes touch the code that still served nodes, clients and commands of 0.4: gates in 17 files, branches on the handshake's capability flags, five matches on
the text of an unknown method, and a second import protocol. The [previous step](cluster-version-5.md) had made each gate name its version, so raising the constant turned nothing off.

## Options

| Question | Option | Outcome |
|---|---|---|
| The fixture of 0.5 | Write it with the existing test | Rejected: no stored cluster had a snapshot, a feed, a key group or an import, which is where 0.5 added its fields |
| | Extend the test first, and run it on the unmodified `8ce85879` | Chosen. It has a named snapshot, two feeds, a deleted key group rule, a finished import, and an open one with a deletion in its log. |
| Clusters of version 4 or below | Keep the gates until `upgrade finalize` | Rejected, as before: three versions in one binary |
| | Mark each directory with 5 at start, and let the system leader commit 5 | Chosen. The code of the previous step needed no change, except that a node which joins before that commit marks its directory too. |
| Gates that read the system state's version | Keep them for the seconds before that commit | Rejected: every node of such a cluster runs this release. Only `recordGCInterval` keeps its gate, because it is a rule of apply, and a stored log can have entries of version 4. |
| Nodes of 0.4 behind a new client | Keep rewriting requests for them | Rejected. The router requires all nine flags, and names the release otherwise. Nodes still send the flags, on which clients of 0.5 branch. |
| Imports from a client of 0.4 | Accept those that revive no key, as 0.5 does | Rejected: that was the second protocol. They are refused with the release's name. |
| Open imports that 0.4 stored | Give them records during the migration | Rejected: the walk needs every range, so one lost majority would block the migration, and a crash after the commit would skip it |
| | Keep that in `upgrade finalize`, and in each import command | Chosen. That is what 0.5 did. |

## What stays

Every reader of stored data: holds without a record, records without an input, pins without a time, and hot lists without the field for unverified generations. Tests now build those states by committing the
old entries, since no cluster runs at version 4 any more. A feed consumer without `CanJoinGroups` and a leader zone request without a version are still served, because a refusal would take as much code.

The estimate was 600 to 900 deleted lines. Outside tests and tools it was about 200 net: most gates were one line, and much of the import code reads stored state.

## Tests

- `TestStoredClustersOpen` opens the fixtures of all five releases.
- `make test-upgrade` runs beside the real 0.5: forward, back, forward and finalize under load. In one run on a busy machine, 107,094 calls succeeded and none failed; the longest took 140 ms.
- A node of 0.5 compares the cluster's version before it asks to join, so the test of its refusal now expects that node's own message.
- Seven tests whose subject was a node or client of 0.4, or running at version 4, were deleted. Three new tests cover the imports that such clients left stored.
