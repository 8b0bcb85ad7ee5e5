# A late PUT replaced a verified object

Found by a model-run check of object storage.

**Symptom.** On a server without CRC-32C, one corrupt read-back made a node repeat an upload with `If-Match`. That PUT failed, the next succeeded, and the first landed later, truncated. All 30 keys were lost.

**Cause.** The design assumed that every PUT changes the ETag. Real servers derive it from the content; both stand-ins did not, so no test could see it.

**Fix.** A read-back counts as damage only after identical bodies that agree with the HEAD. An object whose version is the condition of a failed PUT is never reported as verified, so the caller takes a new name.
`s3sim` and the in-memory bucket now have content-based ETags, with which an existing test failed at once.

**Rejected.** Always taking a new name: restores and repairs of backups need fixed ones.

**Cost.** `s3sim` hashes each object once.

**Tests.** `TestVerifiedObjectSurvivesLateAndTruncatedPuts`, `TestObjectIsNotVerifiedWhileFailedPutCanReplaceIt`.
