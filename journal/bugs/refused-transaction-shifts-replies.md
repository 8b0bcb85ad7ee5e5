# After a refused transaction, go-redis returned the values of other keys

**Found by** a second model-run check of the clients.

**How it showed.** After a `TxPipelined` of more than 16 KiB had failed, the next user of that pooled connection got replies that were shifted by two: `GET meter/2` returned the value of `meter/0`. No fault was needed.

**Cause.** `MULTI` got an error. go-redis reads no further reply after that, and pools the connection unless more bytes have already arrived.

**Fix.** `MULTI` gets `+OK`, the following commands are refused as before, and `EXEC` gets `-EXECABORT`, as Redis answers a transaction with errors.
`MULTI` is handled before authentication: a passing failure there had also let the transaction's commands run one by one.

**Cost.** The reason now arrives with the first command of a transaction instead of with `MULTI`.

**Test.** `TestRefusedTransactionLeavesNoReplyUnread` in internal/server/resp.
