# Denied changes of users, tokens and rules left no audit record

Found by a model-run check of security.

**Symptom.** A user with `read` on one prefix ran `user grant`, `user create`, `user delete`, `token create` and `retention set`. All were denied, and no node logged them.

**Cause.** Each command first reads the system state. That read was denied, which ended the command, and reads were not audited.

**Fix.** Every denied method is audited, which also covers `range merge`, `range move`, `restore` and the other commands that begin with a read.
The five commands above, `config set` and the node commands send their change after the denial as well, so that the record has its arguments.

**Cost.** A user who repeats a denied read, such as `status`, now fills the log as one who repeats a denied change could before.

**Test.** `TestDeniedCommandsAreAudited`.
