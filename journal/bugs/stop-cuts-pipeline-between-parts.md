# A graceful stop cut redis-py pipelines between their parts

Found by a model-run check of the fix for [short pipelines](stop-cuts-short-pipeline.md).

**Symptom.** In 12 restarts, 6 to 11 pipelines of 200 `SET NX` raised a connection error after 41, 82, 123 or 164 of their writes had taken effect.

**Cause.** redis-py sends parts of about 6,000 bytes that end with a command. A stopping node read on only after an incomplete command or a full buffer.

**Fix.** A stopping node holds a batch's last replies until more input arrives or 250 ms have passed. A client that sends nothing without them has ended its pipeline, so it gets them and is closed. An idle connection also waits 250 ms.

**Rejected.** Checking the socket for unread input misses a client that is between two sends. Waiting after the replies starts the client's next pipelines, until the grace ends within one.

**[Left open then](stop-cuts-long-pipeline.md).** A pipeline is cut if it needs more than 3 s, or pauses for 250 ms. That breaks both the promise that a stop answers what it has read and that of a rolling restart without errors.
No bounded stop keeps both for every length, and a node cannot know how long the rest will take. Errors for the rest would turn a safe resend into a failure.

**Cost.** A stop with RESP connections, and their last replies, take 250 ms longer.

**Test.** `TestStopFinishesAPipelineThatArrivesInParts`.
