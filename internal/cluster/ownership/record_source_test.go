package ownership

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// falseAbsenceStore answers every HEAD, and its first missCount GETs, with a 404.
type falseAbsenceStore struct {
	objstore.Store
	missCount int
}

func (s *falseAbsenceStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if s.missCount--; s.missCount >= 0 {
		return nil, objstore.ErrNotFound
	}
	return s.Store.Get(name, offset, length, deadline)
}

func (*falseAbsenceStore) GetAttributes(string, time.Time) (objstore.Attributes, error) {
	return objstore.Attributes{}, objstore.ErrNotFound
}

func TestFalseAbsenceHidesNeitherRecordNorAnnouncement(t *testing.T) {
	testcheck.RequireNoError(t, sched.NewSimulation(1).Run(func(process *sched.Process) {
		const tokenSequence = 12
		store, state := &falseAbsenceStore{objstore.NewMemory(process), 3}, new(system.State)
		body := encodeRecord(ownerRecord{Token: system.OwnerToken{Sequence: tokenSequence}})
		for _, name := range []string{GetObjectName(state.ClusterID), getAnnouncementName(state.ClusterID, tokenSequence)} {
			testcheck.RequireNoError(t, store.Put(name, body, time.Time{}))
		}
		options := Options{Scheduler: process, ObjectStore: store, GetSystemState: func() *system.State { return state }}
		source := directSource{&options, recordTimeout, recordTimeout}
		if record, err := readRecordOrSubstitute(source, state.ClusterID); err != nil || record.Token.Sequence != tokenSequence {
			t.Errorf("the record is %+v with error %v, expected token %d", record, err, tokenSequence)
		}
		for sequence, expected := range map[system.OwnerSequence]error{tokenSequence: errContested, 1: nil} {
			if err := source.checkNoAnnouncement(sequence); !errors.Is(err, expected) {
				t.Errorf("checkNoAnnouncement(%d) returned %v, expected %v", sequence, err, expected)
			}
		}
	}))
}
