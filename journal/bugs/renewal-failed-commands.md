# Commands failed during the renewal of their certificate

Found by a model-run check of the clients.

**Symptom.** 17 of 280 commands exited with "private key does not match public key".

**Cause.** The key was replaced before the certificate was written and synced, and a new process has no earlier pair.

**Fix.** Both files are synced before either is renamed, and a process that starts with a mismatched pair reads it again for up to 1 s.

**Cost.** A pair that really mismatches is reported 1 s later.

**Test.** `TestClientWaitsForRenewalInProgress`.
