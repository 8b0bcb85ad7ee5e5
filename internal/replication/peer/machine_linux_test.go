package peer

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func BenchmarkRecordSync(b *testing.B) {
	directory := b.TempDir()
	disk, err := vfs.OpenOS(directory)
	testcheck.RequireNoError(b, err)
	volatile, err := disk.OpenVolatile()
	testcheck.RequireNoError(b, err)
	b.Cleanup(func() { testcheck.RequireNoError(b, vfs.RemoveVolatile(directory)) })
	m := &Manager{machine: machineWitness{mutex: sched.NewMutex(sched.NewReal())}}
	_, err = m.machine.openFile(volatile, "record")
	for sequence := uint64(0); err == nil && b.Loop(); sequence++ {
		err = m.RecordSync(sequence)
	}
	testcheck.RequireNoError(b, err)
}
