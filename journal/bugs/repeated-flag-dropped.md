# Only the last of several `--prefix` flags counted

**Found by** a model-run test of a utility's billing work.

**How it showed.** `delete-range --prefix A --prefix B` exited with 0 and left customer A. `export` omitted A, and `user revoke` kept the grant on A.

**Cause.** pflag keeps the last value of a flag that is no list. `config set` and `--set` did the same with a repeated setting.

**Fix.** Before any command runs, `checkRepeatedFlags` parses its arguments again and refuses two different values of one flag, so a new flag needs no code of its own. `--endpoints` became a list.
`--timeout` and the flags of `node` keep the last value and say so: wrappers and the project's own harnesses override them by appending, and a node that refuses to start after an upgrade would cost availability.
An error from a wrapped `pflag.Value` was rejected, since pflag prints the value, which may be a secret.

**Test.** `TestNoCommandDropsRepeatedFlagSilently` visits every flag of every command; `TestRepeatedFlagIsRefusedBeforeAnyEffect`.

**Cost.** A script that overrides another flag by repeating it exits with 2.
