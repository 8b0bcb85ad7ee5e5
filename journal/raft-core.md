# A purpose-built Raft core

**Problem.** With 12,000 groups, `go.etcd.io/raft` costs about 30 µs per entry on three replicas, and the whole budget of a write is 18 µs.
What the library allows had been tried: dropping commit-only appends halved the messages and changed the time by less than the noise
([raft-library-adapter.md](raft-library-adapter.md)).

**Design.** The same protocol behind the same interface, with no queue on the usual path. A leader's appends and a follower's acknowledgement are derived from
the state when the owner takes the output, so several appends in one batch get one acknowledgement. A leader's sync token encodes the log index, so
tokens need no list. The log reuses its array, and the progress of three members is inline.

`go test ./internal/replication/consensus -run '^$' -bench ReplicateEntry -cpu 1 -benchtime 200000x`, alternating, on a busy 32-CPU EPYC virtual machine:

| Core | µs per entry | Allocations |
|---|---|---|
| Library | 30.4, 28.9, 27.5 | 130 |
| Purpose-built (chosen) | 1.2, 1.7, 1.1 | 0 |

The first measurement of the new core said 3.6 µs and 9 allocations. Those were the benchmark's own.

**Checks.** The library's adapter is now test code, and serves as the oracle.

- `TestCoreAgreesWithLibraryAtEveryStep` gives every call of a random schedule to both, and compares state, log, persisted data, votes, commits and reads.
- `TestCoreAndLibraryShareARange` mixes both in one group, which covers the appends and heartbeats whose grouping may differ.

Both passed 3,000 schedules. Two differences were found only by the directed tests: a transfer did not restart replication to its target, and a response with a
higher term from a non-member deposed the leader.

**In the main job** the gain was far smaller than 25 times: from over 100 µs to about 30 µs of CPU per put. The rest is in [write-path.md](write-path.md).
