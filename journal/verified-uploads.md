# Verified uploads and the stand-in server

## Problem
Hot copies are evicted once an upload commits, so the stored object must be right. The fault model is harsher than S3's: an acknowledged PUT may be truncated,
and a PUT that failed or timed out may land later.

## Options for verification
- **PUT, check, PUT again on a mismatch.** The first design, dropped before it was built. An attempt that timed out can still be running in the server. If it is also
  truncated, it lands after a later attempt was verified and committed, and destroys the only copy.
- **A new name for every attempt.** Safe, but each transient error leaves an orphan, and the job must rebuild its manifest edits.
- **Conditional PUTs (chosen).** The first attempts carry `If-None-Match: *`. Only after a HEAD has shown a damaged object does an attempt carry `If-Match` with that
  object's ETag. No abandoned attempt can then replace a verified object. `TestVerifiedObjectSurvivesLateAndTruncatedPuts` covers the race.

The check is a HEAD for size and CRC-32C. Reading the object back would double upload traffic, so that is only the path for servers that report no checksum.
An ETag is not used as a digest, since it need not be an MD5.

## Options for s3sim
`gofakes3` would have supplied the protocol, but it needed a new file backend, and the faults and checksum headers would have had to be wrapped around it.
The six operations that tierkv uses fit in about 300 lines of `net/http`, so the server is the project's own. That makes a shared misreading of the protocol possible,
which is why the contract suite also runs against SeaweedFS. It passed there on the first run, including conditional PUTs and wrong secrets.

Objects are plain files with no index, and a HEAD computes the checksum from the file, so the server cannot report a digest that differs from what it holds.
The price is that a listing reads the whole directory.
