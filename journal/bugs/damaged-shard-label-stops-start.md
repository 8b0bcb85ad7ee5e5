# A damaged shard label stopped every start

Found by a model-run check of object storage.

**Symptom.** With several endpoints, one corrupt GET body ended a start with exit code 2. After a truncated first PUT, every start ended so.

**Cause.** The label was read once, without a check, and any difference meant a wrong list of endpoints.

**Fix.** A body that contradicts the HEAD is read again, and so is any other on a server without checksums. An incomplete prefix of the expected label is replaced.
`1 of 2` is a prefix of `1 of 20` but also a complete label, so it is still refused.

**Cost.** One HEAD for each endpoint at a start. The format is unchanged.

**Test.** `TestDamagedShardLabelIsNoMisconfiguration`.
