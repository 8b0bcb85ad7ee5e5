package system

import (
	"errors"
	"fmt"
)

// Restore records a restore in progress. Meanwhile nodes refuse reads and writes, and no GC epoch is issued,
// so objects that are named with the current epoch can neither be collected nor refused, however long the restore takes (I4, I8).
type Restore struct {
	// Sequence numbers the changes of this record, so that a delayed command cannot repeat one.
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	// BackupID is empty unless a restore is in progress.
	BackupID string `cbor:"2,keyasint,omitempty"`
	// IsLoading is set once the cluster has been found empty. From then on, all its data comes from the backup.
	IsLoading bool `cbor:"3,keyasint,omitempty"`
	// IssuesGCEpoch, in the record that begins a restore, gives its objects names that no earlier restore has used.
	IssuesGCEpoch bool `cbor:"4,keyasint,omitempty"`
	// IsRecovery means that the data comes from a recovery point, and that BackupID is the ID of its cluster.
	IsRecovery bool `cbor:"80,keyasint,omitempty"`
}

// IsActive reports whether a restore has begun and has been neither completed nor aborted.
func (r Restore) IsActive() bool { return r.BackupID != "" }

// CheckInactive returns the error for an operation that a restore in progress rules out.
func (r Restore) CheckInactive() error {
	if r.IsRecovery {
		return fmt.Errorf("cluster %q is being recovered; if `tierkv recover cluster` has stopped, run it again", r.BackupID)
	}
	if r.IsActive() {
		return fmt.Errorf("the cluster is being restored from backup %q; if `tierkv restore` has stopped, run it again or with --abort", r.BackupID)
	}
	return nil
}

func (s *State) setRestore(next Restore) error {
	if next != s.Restore && next.Sequence != s.Restore.Sequence+1 {
		return fmt.Errorf("another command has changed the restore: its sequence number is %d, expected %d", s.Restore.Sequence, next.Sequence-1)
	}
	// A cluster with a part of the adopted references would collect the only copy of the rest (I15).
	if next != s.Restore && s.Restore.IsRecovery && s.Restore.IsLoading {
		return errors.New("`tierkv recover cluster` cannot be aborted; run it again, here or in another new cluster")
	}
	if next.IssuesGCEpoch && !s.Restore.IsActive() && next.IsActive() {
		s.GCEpoch++
	}
	s.Restore = next
	return nil
}
