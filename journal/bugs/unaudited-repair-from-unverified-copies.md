# `verify --accept-unverified-copies` left no audit record

Found by a model-run classification of the audit records of all methods.

**Symptom.** That flag rebuilds an object from copies that may lack writes, and the log did not show who had used it.

**Cause.** The audit log exempted every method whose name began with one of 13 verbs, `check` among them.

**Fix.** Each method declares its record. `verify.check_range` has one if that flag is set.

**Test.** `TestDeclarationDecidesRecord`.
