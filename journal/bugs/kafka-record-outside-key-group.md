# One record outside its key group stopped the sink at every start

**Found by** a model-run check. No release had it.

**Cause.** Whether the keys of a record share a group can depend on the record, as when one template takes the meter from the Kafka key and another from the value. The store's "invalid" always stopped the sink, even with a dead-letter topic.

**Fix.** The sink checks each write against a copy of the rules, which it reads again from the key's leader before it calls a record bad. Sending every "invalid" to the dead letters was rejected, because one wrong rule would send the whole topic there. So a record is bad only once another has fitted the same rules. Until then the sink pauses, and without any rule it exits.

**Tests.** `TestRecordOutsideItsKeyGroupIsADeadLetter` and `TestMissingKeyGroupRuleStopsTheSink`.
