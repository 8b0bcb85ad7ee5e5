# With TLS, nodes of the earlier release ignored a command that reported success

Found by a model-run check of the clients.

**Symptom.** The new `tierkv config set gc_paused=true` exited with 0 against nodes of `f6a8410`, and the setting stayed false. So did `node undrain` and `retention resume`. Without TLS the command exited with 2.

**Cause.** With TLS those nodes deny the unknown method that hands out tickets. After a denial the command sends its change without a ticket, so that the audit log has its arguments. The earlier nodes ignored the new fields and committed an empty change.

**Fix.** The command recognizes the denial of an unknown method, sends nothing more, and exits with 2. It matches the text of the released message, since the status is the same as for a missing right.

**Rejected.** Reporting an error after the request has been sent: the earlier nodes would still commit the empty change, and `gc run` would run.

**Cost.** None.

**Test.** `TestNoChangeIsSentToNodesOfAnEarlierRelease`.
