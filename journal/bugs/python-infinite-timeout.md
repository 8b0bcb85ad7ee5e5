# An infinite timeout failed Python's writes, and hung its reads

**Found by** two model-run tests.

**How it showed.** With `math.inf` or `sys.maxsize`, `put` raised `OutcomeUnknownError` at once, and `get` never returned.

**Cause.** grpcio takes a deadline that overflows for one that has passed.

**Fix.** An attempt gets at most an hour.

**Cost.** A single write that takes longer ends as unknown.

**Test.** `test_infinite_timeout_works` in python/tests/test_processes.py.
