# Python's if_value=None wrote unconditionally

**Found by** a model-run reading of the client.

**How it showed.** `batch_get` returns `None` for a missing key, so `put(key, new, if_value=old)` had no condition in just the case of two first writers. `if_newer=True` compared one byte.

**Cause.** `None` was also the default, and a `bool` is an `int`.

**Fix.** Both are refused. `if_value=None` is still accepted beside another condition.

**Rejected.** Taking `None` for "the key is missing": a program that passes it for "no condition" would lose its writes in a batch, without an error.

**Cost.** Such a program must omit the argument.

**Test.** The invalid calls of python/tests/test_calls.py.
