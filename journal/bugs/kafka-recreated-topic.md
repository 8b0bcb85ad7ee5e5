# A recreated topic paused the sink for ever, and could lose its first records

**Found by** a model-run check that read franz-go's notes on topic recreation. No release had it.

**Cause.** franz-go never adopts a topic's new ID, and the sink retried `UNKNOWN_TOPIC_ID` without a limit. Before Kafka 4.2 a commit names its topic, so a late one sets the old offset in the new topic, and the next sink skips the records below it.

**Fix.** At that error the sink compares the topics' IDs with those at its start, and exits with a gap. Each commit carries the topic's ID as metadata, and an offset with another ID is replaced by the partition's start. An offset that an operator has set has no such label, and counts.

**Test.** `TestRecreatedTopicStopsTheSinkAndIsReadFromItsStart`.
