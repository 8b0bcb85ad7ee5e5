# `--timeout` and SIGTERM did not end a wait for input or output

Found by a model-run check of the clients.

**Symptom.** `batch`, `put --file -` and `scan` ran on with an open input pipe or a full output pipe.

**Cause.** The deadline and the signal reached only the router.

**Fix.** Reads and writes run on a goroutine that the command abandons. A write gets another second, so results are still printed. A line that the end cuts short is not sent.
The default timeout does not apply, since it would cut off a pager.

**Cost.** One copy of the input and output.

**Test.** `TestTimeoutAndSignalEndWaitForInputOrOutput`.
