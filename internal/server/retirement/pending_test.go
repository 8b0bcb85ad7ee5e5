package retirement

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// openDataDirectory does what a node does at its start: it finishes a retirement, and creates its stores.
func openDataDirectory(disk vfs.FS) error {
	pending, err := FindPending(disk)
	if pending != nil && err == nil {
		err = pending.SetAsideFiles(disk, []string{"checkpoints", "wal"})
	}
	if err != nil {
		return err
	}
	return disk.CreateDirectory("checkpoints")
}

func TestRetirementSurvivesFailedSyncsAndPowerLoss(t *testing.T) {
	for seed := range uint64(3000) {
		var err error
		runError := sched.NewSimulation(seed).Run(func(process *sched.Process) {
			disk := vfs.NewMemory(process)
			err = errors.Join(disk.CreateDirectory("checkpoints"), disk.CreateDirectory("wal"),
				vfs.ReplaceFile(disk, "wal/segment", []byte("entry")), BeginRetirement(disk, "old", errors.New("test")))
			disk.SetFaults(vfs.Faults{WriteBackErrorRate: 0.3})
			for range 1 + seed%3 {
				// An error ends the process, which is started again.
				_ = openDataDirectory(disk)
			}
			disk.SetFaults(vfs.Faults{})
			disk.Crash()
			if err = errors.Join(err, openDataDirectory(disk)); err == nil {
				_, err = vfs.ReadFile(disk, "retired/old/wal/segment")
			}
		})
		if err := errors.Join(runError, err); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
