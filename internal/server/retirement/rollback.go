package retirement

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// RollbackFileName is the file by which a data directory remembers that it served as an old copy. Only an operator deletes it.
const RollbackFileName = "ROLLBACK"

// RecordRollback durably stores the proof that the node has served from a disk that was rolled back.
func RecordRollback(disk vfs.FS, proof error) error {
	return vfs.ReplaceFile(disk, RollbackFileName, []byte(proof.Error()+"\n"))
}

// HasRollbackRecord reports whether the file of RecordRollback exists.
func HasRollbackRecord(disk vfs.FS) (bool, error) {
	names, err := disk.ListDirectory(".")
	return slices.Contains(names, RollbackFileName), err
}
