# With TLS, `recover range` was denied to `root`

**Found by** a model-run check of the operator's tools.

**How it showed.** A lost range had no replica, and the newest point lacked it. Every run exited with 3: only nodes may call the method that looks for ignored points.

**Cause.** That method had no entry in `methodScopes`. The tests of recovery run without TLS, and the fix of the abandoned points then added two more methods without one.

**Fix.** Cluster administrators may call both methods. A test finds the methods that the commands call in the package's source, and checks that `root` may call each.

**Cost.** None.

**Test.** `TestRootMayCallEachMethodOfTheCommands` in internal/operations/recovery.
