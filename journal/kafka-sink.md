# The Kafka sink

A utility's readings arrive on Kafka, and storing them took 120 lines of Go before TLS, metrics and tests. The aim (G34) was 70% of a `Writer`'s rate on the same cores.

## Order

The tutorial's history value has no version, so a correction is right only if it is written after its original. Three things can break that.

| Threat | Options | Choice |
|---|---|---|
| A failed write is retried after a later one has succeeded | With a `Writer`, repeat everything from the first failure. Or divide a batch into rounds of commuting writes, and retry within a round. | Rounds. They repeat nothing that succeeded, and the division is a pure function, which a property test compares with one record at a time. |
| An attempt with an unknown outcome arrives late | Wait out the 10 s of deduplication. Or send the deadline, which leaders already enforce for forwarded writes. | The deadline (`IsDeadlineEnforced`). It needs no new format. |
| A paused sink continues after its partition has moved | Require a version in every value, which refuses the tutorial's layout. Check a lease before each write, which a pause between the check and the send defeats. Repair afterwards, which a kill defeats. Or end each deadline within the lease. | The last. The lease is nine tenths of the session timeout, from the sending of a heartbeat that got no error, and [of a commit](bugs/kafka-lease-trusts-heartbeats.md). |

A `Writer` renews its deadlines and has no absolute one, so the sink submits to the router itself. `REBALANCE_IN_PROGRESS` does not renew the lease: a member whose joins are lost is removed at the rebalance timeout although its heartbeats are answered.
The lease depends on clock rates. A suspended virtual machine whose monotonic clock stops defeats it, and so does an administrator's removal of a member. Versions in the values hold even then.

Without the enforced deadline, without its bound by the lease, or without rounds, at least one test fails; each was tried.

## Corrections with an equal time

An equal version loses, so the history was corrected and the state was not. No sequence of newest-wins puts in one atomic write lets an equal version win, because each must raise the stored prefix.

| Option | Result |
|---|---|
| Read each key whose last and highest put was skipped, and swap its value | The first version. It is a second write, so a scan, a snapshot or a feed could show the corrected history beside the old state. It remains for single puts, and for leaders of 0.5. |
| Follow the newest-wins put with one that requires the new value, so that a loss refuses the whole write | Atomic without a new format, but that condition bypasses the version cache, and so costs a lookup for every report. Not built. |
| A bit in an atomic write's mutation, with which another value of an equal version wins (`IsCorrecting`) | Chosen. The leader decides it, so the log is unchanged. The cache still decides newer and older versions, and only an equal one costs a lookup. A node of 0.5 refuses the bit as invalid, and the sink then sends the write without it. |

A repeated original cannot be told from a second correction back to the first value: both have the same bytes, and a head-end's repetition has a new Kafka timestamp. Only a revision in the report orders them.

## What is a bad record

Only what fails before it is sent, which [includes the key group rules](bugs/kafka-record-outside-key-group.md). The store's "invalid" then means that a rule has changed, and stops the sink. Every status that `classifyStatus` does not list pauses it. Records that retention has deleted also stop it, although that lets more expire, because skipping them would be a silent loss.

## Assumptions checked against franz-go 1.22.6

| Assumption | Finding |
|---|---|
| `NoResetOffset` starts a new group at the first record, as its comment says | **Wrong.** Its source has `at: -1`, the end. The first test found a sink that skipped everything already in the topic. It needs `AtStart`. |
| The default reports an offset below the log's start | Wrong. It resumes there in silence. |
| Every failed partition is retried | **Wrong.** After a non-retriable error in `OffsetFetch`, the partition stays unread until the next rebalance. `OnOffsetsFetched` now makes the member join again. |
| No revocation runs between a poll and the queueing | Only with `BlockRebalanceOnPoll`. The sink allows it again at once, so an outage of the store blocks no rebalance for longer than one attempt. |
| A poll's errors are fatal | Wrong, and the first version exited at them. Most are retried. A corrupt or oversized batch is not, and stops the sink. Releases before 1.22.6 could skip a corrupt batch, by the changelog. |
| Offsets pass a transaction's markers | Only with `KeepControlRecords`. |
| A context ends `ProduceSync` | Not while a sent request is unanswered, so the sink waits on its own channel. |
| The fetch limits bound memory | Only before decompression, whose default limit is 1 GiB a batch. |

The coordinator's timers are assumed from the protocol as that library documents it, and were tested only against `kfake`. conda-forge has no package named kafka, and Debian has clients but no broker. Debian's `kcat` ran the tutorial's step against `kfake`. That closes the connection at a wrong password, so the test injects Kafka's error code.

In a run with real processes, the broker was killed for 20 s and all nodes were paused for 25 s, amid 120,000 reports and corrections. The 80,000 rows were exact, and the source's topic had the feed's 277,692 changes.

## Speed and size

`BenchmarkKafkaSink`, on one core of a heavily shared 2.8 GHz Xeon, with nodes and broker on two others and files in memory. The baseline varied from 143,000 to 214,000 reports/s. Three alternating pairs of 800,000 reports:

| Batch and queue | CPU per report | Reports/s | Of the `Writer` | Peak RSS |
|---|---|---|---|---|
| 16,384 records, 128 MiB | 7.6 to 8.0 µs | 103,000 to 108,000 | 48, 61, 75% | 462 to 474 MiB |
| 4,096 records, 64 MiB | 6.2 to 6.5 µs | 118,000 to 128,000 | 80, 83, 87% | 211 to 232 MiB |

On the quiet benchmark machine, commit b1f69f76 had 86% on one core and 85% on four. That was before the lease's commits and the check of key groups.
With 24 meters and the larger batches it had 81%. Templates take 22% of the sink's time and JSON 19%. The two writes render the same three placeholders, so a cache of those is the next gain.

The dependency grows the binary from 73.5 to 80.3 MB. An idle node maps 1.1 MB more of it, and has the same anonymous memory. The added initializers take 0.06 ms. It raises klauspost/compress to 1.21, which deprecates S2.
