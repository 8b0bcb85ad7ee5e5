# A supervisor's restart let a stale copy take over

Found by a model-run check of [the poll of the former address](old-directories-serve-during-takeover.md).

**Symptom.** Old directories without the bucket acknowledged writes. The moved nodes found them and exited, and a supervisor restarted them. When the old nodes paused for 45 s, the moved ones took over, and 30 of 30 keys had their old values.

**Cause.** The evidence that the original had run ended with the process. The check at a copy's first start had the same gap.

**Fix.** Both write the file `STALE_COPY` before the exit, and a start fails while it exists.

**Rejected.** A field of the location record: an operator whose original is lost could not clear it without a new command.

**Cost.** After an accidental start of an old directory, an operator must copy it again or delete the file.

**Test.** `TestCopyThatFoundItsOriginalStaysStopped`.
