# A valid pipelined `GET` got `-ERR`

Found by a model-run check of histories, of the clients and of the limits.

**Symptom.** After 40 `STRLEN`s of 4 MiB in one pipeline, a `GET` of one byte got "the replies have more than 134217728 bytes".

**Cause.** The limit of one command was applied to a whole batch, and counted values that are never sent.

**Fix.** Each command counts its own values. Replies are written in order as they finish, and `STRLEN` keeps only a length.

**Rejected.** Ending the batch at the limit needs a prefix of finished commands, which rounds did not give.

**Cost.** A `GET` after an `EXISTS` or `STRLEN` of its key is a read of its own.

**Test.** `TestReplyLimitAppliesToEachCommand`.
