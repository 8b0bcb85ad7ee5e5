# `--timeout` and SIGTERM did not end a wait for standard error or a FIFO

Found by a model-run check of the [first fix](command-blocked-on-stream.md) of blocked streams.

**Symptom.** `scan 2>&1` into a stalled pipe, `batch write --file FIFO` without a writer and `get --output FIFO` without a reader never ended.

**Cause.** The error message, the opening of the input and the write of the output file were plain blocking calls.

**Fix.** They are abandoned like other input and output. So are the progress lines and warnings of client commands.

**Cost.** An error message is dropped if its write blocks for 1 s after a signal or an explicit timeout. An abandoned `get --output` exits with 3, and may leave a partial file.

**Test.** `TestTimeoutAndSignalEndWaitForErrorOutputOrFIFO`.
