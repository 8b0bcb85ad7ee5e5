package system

import "testing"

func TestRestoreFreezesGCEpochAndRefusesDelayedCommands(t *testing.T) {
	begin, end := &Command{SetRestore: &Restore{Sequence: 1, BackupID: "backup"}}, &Command{SetRestore: &Restore{Sequence: 2}}
	issue, state := &Command{IssueGCEpoch: &IssueGCEpoch{}}, new(State)
	for index, step := range []struct {
		command    *Command
		isAccepted bool
	}{{end, false}, {begin, true}, {begin, true}, {issue, false}, {end, true}, {begin, false}, {issue, true}} {
		next, _, err := Apply(state, step.command)
		if (err == nil) != step.isAccepted {
			t.Fatalf("step %d has error %v, expected acceptance: %t", index, err, step.isAccepted)
		}
		if err == nil {
			state = next
		}
	}
}
