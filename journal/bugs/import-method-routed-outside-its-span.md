# An import's method ran on a range outside the caller's rights

Found by a model-run classification of the rights of all methods.

**Symptom.** The administrator of one prefix could make any range upload its hot data, and read that range's bounds, by sending `import.upload_range` with its own span and another routing key. No value was read or changed.

**Cause.** The rights were checked on the request's span, and the handlers ran on the range of the routing key.

**Fix.** The five methods of an import that run on user ranges refuse a range that does not overlap the span. The methods for zones already did.

**Test.** `TestImportMethodIsRefusedOutsideItsSpan`.
