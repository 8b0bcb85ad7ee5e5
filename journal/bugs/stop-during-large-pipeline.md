# A graceful stop during a large pipeline executed writes and did not answer them

Found by a model-run check of the fixes of the RESP server.

**Symptom.** A client sent 20,000 pairs of `SET` and `GET` of 1 KiB before it read, and the node got SIGTERM meanwhile. It executed 4,235 writes, answered 123, and reset the connection after 11 s.

**Cause.** At a stop the session stopped filling its backlog, and began to discard input only after its last reply. The client's send and the node's write waited for each other.

**Fix.** At a stop, input is discarded while a write blocks. None of it would be executed, so it needs no budget.

**Limit.** A client that has not finished sending and reading within the 11 s of the drain can still lose replies.

**Cost.** A context for each write.

**Test.** `TestStopAnswersClientThatSendsBeforeItReads`.
