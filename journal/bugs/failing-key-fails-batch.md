# One unreadable key failed the healthy keys of a batch or pipeline

Found by a model-run check of histories and of the clients.

**Symptom.** With the bucket down, 169 of 200 hot keys of a `BatchGet` failed, as did the second command of each key of a pipeline. With a deadline of 200 ms the whole call often failed.

**Cause.** Windows and rounds ran one after another under one deadline. The router notices a deadline only every 50 ms.

**Fix.** Package `pipeline` starts a step when the previous step of its key has ended, in a sliding window that slow writes leave. A RESP step has its own timeout. After an unknown outcome the key's later writes in the batch are refused. A gRPC call's context ends at its shortened deadline.

**Rejected.** A new deadline for each round lets a write overtake an unknown one. A new one for each step makes an outage take 10 s for each command of a key, so steps of one kind share a failure.

**Cost.** A heap operation for each step, and a copy of each value up to 1 MiB. CPU time of one node for each command in pipelines of 1,000, with values of 128 B, in three alternating runs on a busy machine: `GET` 2.3 to 3.2 µs before and 3.5 to 4.0 µs after, `SET` 4.3 to 4.9 µs and 4.9 to 6.5 µs. Single commands did not change.

**Tests.** `TestFailingKeyDoesNotFailOtherCommands`, `TestColdKeysDoNotFailTheOtherKeysOfABatch`.
