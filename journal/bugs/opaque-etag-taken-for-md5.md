# An opaque ETag was taken for an MD5 digest

**Symptom.** With ETags of 32 hexadecimal digits that are no digests, as under SSE-KMS, and no CRC-32C, the second backup of `owner` was never written, and a truncated `owner` was never replaced.

**Cause.** `Attributes.ContradictsBody` inferred the meaning of an ETag from its form, so every body seemed damaged in transfer.

**Fix.** The ETag of each small put is compared with the body's digest. Only after a match, and for an object without KMS encryption or parts, does an ETag count.

**Rejected.** Never using the ETag would let a proxy that damages every transfer pass for a damaged object on all servers without CRC-32C. Assuming MD5 until a put disproves it fails for a node that restarts with a truncated `owner`.

**Test.** `TestETagContradictsBodyOnlyIfServerUsesMD5`.
