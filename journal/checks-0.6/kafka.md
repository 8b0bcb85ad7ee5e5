# Independent check of the Kafka sink and source

A model that had not written them read both against franz-go 1.22.6 and the heartbeat handler of Kafka's group coordinator, and ran them against `kfake`. Release 0.5 has neither.

## Finds

| Find | Outcome |
|---|---|
| A former owner undoes a correction | [Fixed](../bugs/kafka-lease-trusts-heartbeats.md) |
| Deleted records of a partition without a commit are skipped | [Fixed](../bugs/kafka-partition-without-commit.md) |
| A recreated topic pauses the sink for ever, or loses its first records | [Fixed](../bugs/kafka-recreated-topic.md) |
| One record outside its key group stops the sink | [Fixed](../bugs/kafka-record-outside-key-group.md) |
| A constant version lets late reports win | [Fixed](../bugs/kafka-constant-version.md) |
| A correction is not atomic | [Fixed](../kafka-sink.md#corrections-with-an-equal-time) |
| An added partition waits up to 5 minutes | Fixed; `TestAddedPartitionIsReadFromItsStart` |
| A broker's URL is retried as a host name | Refused at the start |
| If a broker gives no offset for the source's start record, the source finds no cursor | It retries. This was found by reading, and has no test. |
| `TestExpelledSinkCannotUndoACorrectionOfTheNextOwner` timed out in 1 of 8 runs | It waited for a pause whose cause a rejoin can replace between two polls. It now waits for the expulsion. |
| A repeated original overrides its correction | Stays. Without a revision it equals a second correction, and the manual says so. |

## Runs

Three nodes, three sinks and two sources ran as processes, with 300 partitions. The records were late, repeated and corrected reports, tombstones and bad records, in transactions of which a sixth were aborted. Random faults were kills, pauses and restarts of connectors, kills of a leader, moves of Kafka's leaders and coordinators, and failing commits. A model gave the expected rows of the store and of the source's topic, and scans compared each state with its history.

| Build | Records | Faults | Rows and dead letters | States that differed from their history |
|---|---|---|---|---|
| Corrections as a second write | 183,000 | 8 | Exact | 363 of 12,996 |
| Atomic corrections | 444,000 | 26 | Exact | 0 of 31,659 |
| The same, with nodes of 0.5 | 133,500 | 9 | Exact | 268 of 9,454 |

Twenty-nine configurations covered TLS, client certificates, SCRAM, unreachable servers and mistakes in the file. TLS towards a plaintext `kfake` shows only as a timeout, and a wrong password as a closed connection.
Beside four busy loops on two cores, the sink's tests passed 8 of 8 runs and the two process tests 2 of 2.

## Not tried

No real broker ran. The deposed coordinator and the truncation were injected responses, and a full store was an injected status. The simulator sends no correcting put; two tests on simulated nodes do.
