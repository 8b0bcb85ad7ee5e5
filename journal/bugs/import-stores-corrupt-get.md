# An import from s3:// stored the bytes of a corrupt GET

**Found by** two model-run tests, with `s3sim fault --partial-write-rate 0.5`.

**How it showed.** 4 to 8 of 20 values had a wrong digit, with exit code 0. A repeated import cannot correct a key that exists.

**Cause.** The reader of objects checked no body.

**Fix.** An extent is accepted if it is the whole object and has its CRC-32C or MD5 ETag. Otherwise two GETs must agree, or four below 1 MiB. A CRC-32C of the whole object is checked before its last extent is parsed, which also stops damage that every transfer repeats.

**Rejected.** Only the check at the end: most objects of other programs have no CRC-32C, and one corrupt GET would fail hours of reading.

**Cost.** Objects above 8 MiB, and those without a checksum, are downloaded at least twice. Without a CRC-32C, damage that every transfer repeats cannot be told from the content.

**Test.** `TestCorruptGETsDoNotChangeAnObject` in internal/operations/importfile.
