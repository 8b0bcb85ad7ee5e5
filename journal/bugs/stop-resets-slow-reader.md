# A graceful stop discarded the replies of executed Redis writes (L64)

**Found by** a model-run test on real processes.

**How it showed.** A client sent 60,000 writes, was busy for 13 s after the node's SIGTERM, sent a `PING` and read. All writes were executed, and 25,848 answered before a reset. guarantees.md told it to resend the others.

**Cause.** The node closed after 11 s with replies in its socket. A closed socket answers input with a reset, and discards its output.

**Fix.** While replies are undelivered, a stop waits for 30 s, which is what a running node gives a client that does not read. guarantees.md now says, as deployment.md did, to resend only after the end of the stream.

**No complete fix exists.** A stop must end, and a client can always read later. It then gets a reset, so it can tell that the outcomes are unknown (`TestKnownIssueInputAfterStopDiscardsReplies`).
This file first claimed that it never sees an orderly end. A model-run test disproved that: Linux reports the reset once, and if a send gets it, the reads return the buffered replies and then the end of the stream. The manual now counts a failed send too.
The suggested fix, to start a write only if its reply fits the client's receive window, was rejected by reasoning: it stalls a client that sends first and reads later after about 25,000 writes,
moves the input of ordinary redis-py pipelines into the backlog, where a small node refuses it, and does not help a client whose system discards received data at a reset.

**Cost.** A client that reads nothing delays a stop by up to 32 s instead of 11 s. The shipped units allow 60 s.

**Test.** `TestStopDeliversRepliesAfterTimeoutOfCommands`.
