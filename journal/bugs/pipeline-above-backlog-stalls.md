# A RESP pipeline above the backlog budget stalled and lost its replies

Found by a model-run check of the fixes of the RESP server.

**Symptom.** A client sent more than 1/16 of `--memory-limit` before it read. After 30 s the connection was reset, with the replies of executed writes unsent.

**Cause.** With the budget full, the session stopped reading while its write blocked, and the client's send waited for that.

**Fix.** If the budget stays full for 5 s, the client accepts no output meanwhile and it has more to send, the session drops its backlog and discards further input. The client finishes sending, and reads the replies of the commands that ran and one `-ERR` for the rest.

**Rejected.** Refusing as soon as the budget is full fails clients that read while they send, for which a pause is correct. Storing the input on disk would need a budget there too.

**Cost.** A client that streams above the budget and pauses its reading for 5 s looks the same, and is refused where it had 30 s.

**Tests.** `TestPipelineAboveBudgetDoesNotStall`, `TestPipelineAboveBacklogBudgetIsRefusedAfterItsReplies`, `TestClientWithoutFurtherInputIsNotRefusedForAFullBacklogBudget`.
