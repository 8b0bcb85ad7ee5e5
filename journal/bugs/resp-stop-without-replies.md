# A graceful stop executed Redis commands and did not answer them

**Found by** a model-run check of the clients, in two forms.

**How it showed.** A node got SIGTERM during a pipeline of 4,000 conditional writes of one key. It executed up to 1,052, answered none and exited with 0, although the documents tell clients to resend unanswered commands.
A slow consumer that kept sending lost the replies of about 300 executed writes.

**Cause.** A batch wrote no reply until all its rounds had run, and ignored the stop. The socket was closed one second after the last write, and the client's next command drew a reset, which discards the unsent replies.

**Fix.** After a stop ([and its grace](stop-cuts-short-pipeline.md)), a batch drops the commands that follow the last started one. Those before it run until the drain's deadline and are then refused, since rounds ignore the order of commands
and the executed ones are no prefix. The connection stays open while replies are unacknowledged or the client still sends. A decommissioned node now drains too.

**Rejected.** Refusing all remaining commands at once gives errors in a rolling restart where a resend would succeed. Waiting for every client to close would add 11 s to each stop, since pools keep idle connections.

**Limit.** A client that does not read its replies within those 11 s can still lose them.

**Cost.** None outside a stop.

**Tests.** `TestStopAnswersEveryExecutedCommand` and `TestStopDeliversRepliesToSlowClientThatKeepsSending` in internal/server/resp.
