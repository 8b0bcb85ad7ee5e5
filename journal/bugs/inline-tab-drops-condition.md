# An inline `SET` lost its condition after a tab

Found by a model-run check of the clients.

**Symptom.** `SET lock mine<TAB>NX` replied `+OK` and overwrote the lock with the value `mine<TAB>NX`.

**Cause.** redcon splits inline commands only at spaces. It also reads a line that starts with `$` as a command of another protocol.

**Fix.** `parseInlineCommand` splits at Redis's separators and unquotes in place. The escapes that were refused still are.

**Rejected.** Refusing tabs would have kept the allocations of [inline-command-memory.md](inline-command-memory.md).

**Cost.** An unquoted tab or carriage return is no longer part of an argument.

**Test.** `TestInlineCommandsAreSplitAsInRedis`.
