package node

import (
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// versionStore keeps the two versions in the identity record. Neither ever falls. It is thread-safe.
type versionStore struct {
	active     *version.Active
	saveRecord func(key string, value []byte) error
	mutex      *sched.Mutex
	stored     identity
}

// openVersionStore refuses the data directory of a newer release.
func (n *Node) openVersionStore(stored identity) (*versionStore, error) {
	if stored.FormatVersion > version.DataDirectory {
		return nil, version.CheckFormat("the data directory", stored.FormatVersion, version.DataDirectory)
	}
	return &versionStore{
		active: version.NewActive(stored.ActiveVersion), saveRecord: n.saveRecord, mutex: sched.NewMutex(n.environment.Scheduler), stored: stored,
	}, nil
}

// GetDirectoryVersion implements upgrade.DataDirectory.
func (s *versionStore) GetDirectoryVersion() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stored.FormatVersion
}

// MarkDirectory implements upgrade.DataDirectory.
func (s *versionStore) MarkDirectory(clusterVersion int) error {
	return s.raiseVersions(clusterVersion, 0)
}

// activateVersion lets the node write the formats of clusterVersion, once the data directory is marked with it.
func (s *versionStore) activateVersion(clusterVersion int) error {
	if clusterVersion < version.PreviousCluster {
		return nil
	}
	return s.raiseVersions(clusterVersion, clusterVersion)
}

func (s *versionStore) raiseVersions(formatVersion, activeVersion int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.stored
	next.FormatVersion, next.ActiveVersion = max(next.FormatVersion, formatVersion), max(next.ActiveVersion, activeVersion)
	if next == s.stored {
		return nil
	}
	if err := s.saveRecord(identityKey, codec.Marshal(next)); err != nil {
		return err
	}
	s.stored = next
	s.active.RaiseVersion(next.ActiveVersion)
	return nil
}
