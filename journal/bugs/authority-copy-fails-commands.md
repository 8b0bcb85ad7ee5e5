# A command failed while `cp` replaced the CA file

Found by a model-run check of the clients.

**Symptom.** During 400 copies over `ca.crt`, about 15 commands exited with 2 and "holds no PEM certificate".

**Cause.** `cp` empties the file before it writes. A starting program waited only for a certificate and a key that did not match.

**Fix.** It waits for a CA file without a certificate in the same way, for up to 1 s.

**Cost.** A wrong CA file is reported 1 s later. A missing one is still reported at once, since that is usually a wrong path.

**Test.** `TestClientWaitsWhileAuthorityFileIsOverwritten`.
