# `recover range` removed a running node that it had never asked

Found by a model-run check of recovery.

**Symptom.** A survivor that had been down while node 4 joined answered first. The command reported node 4 as silent, rebuilt from the stale survivor, and lost all writes that node 4 had.

**Cause.** Only the members in the first answer's state were asked. The newest point's member list was adopted afterwards, and its unasked members counted as lost.

**Fix.** The survey asks every endpoint, and repeats until no member of the newest state, from a node or from the point, is unasked at its current address.
It runs again at the end of the token check, since a node may have returned by then. A denial is an error and no longer silence.
Both sides compare cluster versions: the command builds the new system state, and would drop the fields that it does not know.

**Rejected.** Calling every address of every state: a clone's state names its original's addresses. Only endpoints, and addresses that are new in the point, are called directly.

**Limit.** A node that is no endpoint, and that neither a survivor nor the newest point knows, cannot be found. The runbook now asks for all nodes in the endpoints.

**Cost.** 5 s more if the point names a silent member that no survivor knows. `NodeDescription` has the node's ID.

**Tests.** `TestMemberThatAStaleSurvivorDoesNotKnowIsUsed`, `TestNodeThatReturnsDuringTheTokenCheckIsUsed` and `TestCommandOfAnotherClusterVersionIsRefused` in `internal/operations/recovery`.
