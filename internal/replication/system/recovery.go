package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// RecoveryPoint names the manifests that one collection cycle stored in the bucket.
type RecoveryPoint struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	// ID is the epoch of the cycle.
	ID keyspace.GCEpoch `cbor:"2,keyasint"`
	// Nonce keeps object names unique after a return to old copies of all disks, which repeats epochs.
	Nonce uint64 `cbor:"3,keyasint"`
	// Time is the end of the cycle's walk, in Unix nanoseconds. The point holds no later change.
	Time int64 `cbor:"4,keyasint"`
	// CompleteUntil is about the time of the oldest write that the point lacks.
	CompleteUntil int64 `cbor:"5,keyasint"`
	// UnpinnedEpoch is the GC epoch in which a recovery last released the point.
	UnpinnedEpoch keyspace.GCEpoch `cbor:"6,keyasint,omitempty"`
}

// Ancestor is a cluster whose objects this one has adopted. It holds those of the epochs up to LastEpoch that no
// earlier ancestor holds.
type Ancestor struct {
	ClusterID keyspace.ClusterID `cbor:"1,keyasint"`
	LastEpoch keyspace.GCEpoch   `cbor:"2,keyasint"`
}

// RecoverySequence numbers the recovery commands of a cluster. Each fences those before it.
type RecoverySequence uint64

// RecoveryPin keeps a point from being dropped.
type RecoveryPin struct {
	Sequence RecoverySequence `cbor:"1,keyasint,omitempty"`
	// Nonce tells the retry of a command from another command with the same Sequence.
	Nonce uint64 `cbor:"2,keyasint,omitempty"`
	// PointID is zero if no point is pinned.
	PointID keyspace.GCEpoch `cbor:"3,keyasint,omitempty"`
	// IsForRanges is set while a command replaces ranges that have lost their majority.
	IsForRanges bool `cbor:"4,keyasint,omitempty"`
	// UnfencedSpan, unless zero, encloses the spans in which a range may still commit a load under this or an earlier pin.
	UnfencedSpan keyspace.Span `cbor:"5,keyasint,omitzero"`
	// InterruptedPointID is the point of the command whose pin one with IsForRanges has replaced. It stays pinned.
	InterruptedPointID keyspace.GCEpoch `cbor:"6,keyasint,omitempty"`
	// LoadSpan is the span that an unfinished command returns to the point of GetLoadPointID.
	LoadSpan keyspace.Span `cbor:"7,keyasint,omitzero"`
}

// GetLoadPointID returns the point of an unfinished recovery of a span or cluster, or zero.
func (p RecoveryPin) GetLoadPointID() keyspace.GCEpoch {
	if p.IsForRanges {
		return p.InterruptedPointID
	}
	return p.PointID
}

// IsActive reports whether a recovery has begun, and has been neither completed nor aborted.
func (p RecoveryPin) IsActive() bool {
	return p.PointID != 0 || p.InterruptedPointID != 0 || p.UnfencedSpan != (keyspace.Span{})
}

// Recovery is the part of the state that recovery points and recoveries change.
type Recovery struct {
	// Points is sorted by ID. Each counts as a reference to the objects that it names (I8).
	Points    []RecoveryPoint `cbor:"1,keyasint,omitempty"`
	Pin       RecoveryPin     `cbor:"2,keyasint,omitzero"`
	Ancestors []Ancestor      `cbor:"3,keyasint,omitempty"`
	// LostNodes is sorted.
	LostNodes []keyspace.NodeID `cbor:"4,keyasint,omitempty"`
}

// RecoveryCommand changes Recovery. Exactly one variant is set.
type RecoveryCommand struct {
	AddPoint     *AddRecoveryPoint `cbor:"1,keyasint,omitempty"`
	SetPin       *RecoveryPin      `cbor:"2,keyasint,omitempty"`
	AdoptCluster *AdoptCluster     `cbor:"3,keyasint,omitempty"`
	ExcludeNodes *ExcludeNodes     `cbor:"4,keyasint,omitempty"`
	// FinishAdoption is SetPin, and also ends the restore of a cluster that has loaded all its references.
	FinishAdoption *RecoveryPin `cbor:"5,keyasint,omitempty"`
	// IsSnapshotReturn says that the state comes from old copies of all disks. It pauses the retention rules, which the
	// abandoned history may have lengthened, and supersedes a collection cycle, so that no stored point is added later.
	IsSnapshotReturn bool `cbor:"6,keyasint,omitempty"`
	// DeletedPointNonces accompanies IsSnapshotReturn, and drops the points that the abandoned history has deleted.
	DeletedPointNonces []uint64 `cbor:"7,keyasint,omitempty"`
	// InterruptedFeedIDs lists the feeds whose ranges a recovery is about to rebuild.
	InterruptedFeedIDs []feedmeta.ID `cbor:"8,keyasint,omitempty" since:"4"`
}

// ExcludeNodes removes nodes whatever replicas they hold.
type ExcludeNodes struct {
	IDs []keyspace.NodeID `cbor:"1,keyasint"`
}

// AddRecoveryPoint ends the walk of a cycle, and drops the points beyond the newest KeptCount.
// It is refused once a later cycle has begun, since each of the two could delete what the other's point names.
type AddRecoveryPoint struct {
	Point RecoveryPoint `cbor:"1,keyasint"`
	// KeptCount is zero for the count that the settings give at this entry, which an operator may have just raised.
	KeptCount int `cbor:"2,keyasint"`
}

// AdoptCluster takes over the points and objects of a fenced cluster, whose newest point is the last of Points.
type AdoptCluster struct {
	Restore   Restore         `cbor:"1,keyasint"`
	Points    []RecoveryPoint `cbor:"2,keyasint"`
	Ancestors []Ancestor      `cbor:"3,keyasint,omitempty"`
	// SnapshotEpoch is the highest epoch of the objects of that cluster's named snapshots, if that is above the newest point's.
	SnapshotEpoch keyspace.GCEpoch `cbor:"4,keyasint,omitempty" since:"4"`
	// Imports are the records in that cluster's newest point.
	Imports []importmeta.Record `cbor:"50,keyasint,omitempty" since:"5"`
}

// FindPoint returns the kept point with the given ID.
func (r *Recovery) FindPoint(id keyspace.GCEpoch) (RecoveryPoint, bool) {
	if index := r.findPointIndex(id); index >= 0 {
		return r.Points[index], true
	}
	return RecoveryPoint{}, false
}

func (r *Recovery) findPointIndex(id keyspace.GCEpoch) int {
	return slices.IndexFunc(r.Points, func(point RecoveryPoint) bool { return point.ID == id })
}

// GetNewestPoint returns false until a cycle has published a point.
func (r *Recovery) GetNewestPoint() (RecoveryPoint, bool) {
	if len(r.Points) == 0 {
		return RecoveryPoint{}, false
	}
	return r.Points[len(r.Points)-1], true
}

// HasDroppedPoint reports whether the cluster can no longer return to a point of its own or of an ancestor.
func (s *State) HasDroppedPoint(point RecoveryPoint) bool {
	newest, _ := s.Recovery.GetNewestPoint()
	return point.ID < newest.ID && s.Recovery.findPointIndex(point.ID) < 0 && slices.Contains(s.ListObjectClusters(), point.ClusterID)
}

// GetObjectCluster returns the cluster ID in the names of the data objects of an epoch.
func (s *State) GetObjectCluster(epoch keyspace.GCEpoch) keyspace.ClusterID {
	for _, ancestor := range s.Recovery.Ancestors {
		if epoch <= ancestor.LastEpoch {
			return ancestor.ClusterID
		}
	}
	return s.ClusterID
}

// ListObjectClusters returns the clusters whose objects this one collects: itself, and then its ancestors.
func (s *State) ListObjectClusters() []keyspace.ClusterID {
	clusterIDs := []keyspace.ClusterID{s.ClusterID}
	for _, ancestor := range s.Recovery.Ancestors {
		clusterIDs = append(clusterIDs, ancestor.ClusterID)
	}
	return clusterIDs
}

func (s *State) applyRecoveryCommand(command *RecoveryCommand) error {
	s.Version++
	switch {
	case command.AddPoint != nil:
		return s.addRecoveryPoint(command.AddPoint)
	case command.SetPin != nil:
		return s.setRecoveryPin(*command.SetPin)
	case command.AdoptCluster != nil:
		return s.adoptCluster(command.AdoptCluster)
	case command.FinishAdoption != nil:
		if s.Restore.IsRecovery {
			s.Restore = Restore{Sequence: s.Restore.Sequence + 1}
		}
		return s.setRecoveryPin(*command.FinishAdoption)
	case command.ExcludeNodes != nil:
		s.excludeNodes(command.ExcludeNodes.IDs)
		return nil
	case len(command.InterruptedFeedIDs) > 0:
		s.Feeds.interruptFeeds(func(feed feedmeta.Descriptor) bool { return slices.Contains(command.InterruptedFeedIDs, feed.ID) })
		return nil
	case command.IsSnapshotReturn:
		s.Feeds.interruptAllFeeds()
		s.Retention.IsPaused = len(s.Retention.Rules) > 0
		s.Retention.Sequence++
		s.GCEpoch++
		s.Recovery.Points = slices.DeleteFunc(slices.Clone(s.Recovery.Points), func(point RecoveryPoint) bool {
			return slices.Contains(command.DeletedPointNonces, point.Nonce)
		})
		return nil
	}
	return errors.New("recovery command has no known variant")
}

func (s *State) addRecoveryPoint(command *AddRecoveryPoint) error {
	if newest, _ := s.Recovery.GetNewestPoint(); command.Point.ID != s.GCEpoch || command.Point.ID <= newest.ID {
		return fmt.Errorf("the cycle of epoch %d was superseded: the GC epoch is %d", command.Point.ID, s.GCEpoch)
	}
	keptCount := cmp.Or(command.KeptCount, s.Settings.GetRecoveryPoints())
	if command.KeptCount == 0 && s.Settings.GCPaused {
		keptCount = len(s.Recovery.Points) + 1
	}
	s.Recovery.Points = append(s.ListKeptPoints(keptCount), command.Point)
	return nil
}

// ListKeptPoints returns the points that stay when the point of the current epoch is added with keptCount.
// A change of the pin in this epoch can only add to them.
func (s *State) ListKeptPoints(keptCount int) (kept []RecoveryPoint) {
	for index, point := range s.Recovery.Points {
		// Ranges accept a recovery's references for one more epoch, as they do a new object.
		isPinned := point.ID == s.Recovery.Pin.PointID || point.ID == s.Recovery.Pin.InterruptedPointID ||
			point.UnpinnedEpoch+1 >= s.GCEpoch
		if isPinned || len(s.Recovery.Points)-index < keptCount {
			kept = append(kept, point)
		}
	}
	return kept
}

func (s *State) setRecoveryPin(next RecoveryPin) error {
	r := &s.Recovery
	if next != r.Pin && next.Sequence != r.Pin.Sequence+1 {
		return fmt.Errorf("another recovery has begun: the sequence is %d, expected %d", r.Pin.Sequence, next.Sequence-1)
	}
	if next.PointID != 0 && r.findPointIndex(next.PointID) < 0 {
		return fmt.Errorf("the cluster keeps no recovery point %d; `tierkv recover list` shows the points", next.PointID)
	}
	if index := r.findPointIndex(r.Pin.PointID); index >= 0 {
		r.Points = slices.Clone(r.Points)
		r.Points[index].UnpinnedEpoch = s.GCEpoch
	}
	r.Pin = next
	return nil
}

func (s *State) adoptCluster(command *AdoptCluster) error {
	if command.Restore != s.Restore || !s.Restore.IsActive() || len(command.Points) == 0 {
		return fmt.Errorf("cannot adopt %d points for %+v during %+v", len(command.Points), command.Restore, s.Restore)
	}
	newest := command.Points[len(command.Points)-1]
	if count := len(s.Recovery.Ancestors); count > 0 {
		if adopted := s.Recovery.Ancestors[count-1].ClusterID; adopted != newest.ClusterID {
			return fmt.Errorf("this cluster has already adopted cluster %s; use a new cluster", adopted)
		}
		return nil
	}
	added := Ancestor{ClusterID: newest.ClusterID, LastEpoch: max(newest.ID, command.SnapshotEpoch, s.GCEpoch)}
	s.Recovery.Ancestors = append(slices.Clone(command.Ancestors), added)
	s.Recovery.Points, s.Imports = command.Points, s.Imports.AdoptRecords(command.Imports)
	// A range at this epoch refuses every object that a node named before it learned of the ancestor.
	s.GCEpoch, s.GCEpochIssuedAt = added.LastEpoch+2, 0
	return nil
}
