# A graceful stop cut a slow pipeline over TLS

**Found by** a model-run check of the [fix for long pipelines](stop-cuts-long-pipeline.md).

**How it showed.** At 100 kB/s, the connection ended 14 s into the stop, after 12,508 of 20,000 replies. Without TLS every command had one.

**Cause.** A stop tells a streaming client from a slow link by where the input pauses. TLS returns only whole records, and redis-py ends each with a command, so every wait seemed to be between commands.
For the same reason, a record that took over 250 ms counted as the end of the pipeline.

**Fix.** The listener follows the headers of the records below TLS. A wait inside a record counts as one inside a command, and each part of a record renews the wait for an authenticated client.

**Rejected.** Timing the first byte of each read needs no headers, but fails if a segment has the end of one record and the start of the next.

**Limit.** If each record arrives in one piece, a slow pipeline still looks like a stream, as it does without TLS if each segment ends with a command.

**Cost.** Two readings of the clock for each read that continues a record.

**Tests.** `TestStopAnswersATLSPipelineOnASlowLink`, `TestStopGivesAStreamingTLSClientNoError`.
