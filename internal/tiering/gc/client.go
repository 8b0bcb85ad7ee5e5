package gc

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var (
	// runCollection takes the grace period, and is routed by keyspace.SystemKey.
	runCollection = kv.NewCommand[time.Duration, Report](
		"gc.run_collection", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("it keeps all that an automatic cycle would"),
		kv.MetadataMemory)
	// runFullCollection is runCollection without a grace period, and keeps no earlier recovery point.
	runFullCollection = kv.NewCommand[fencing.Request[kv.Empty], Report](
		"gc.run_full_collection", kv.ForClusterAdmin, kv.AuditName, kv.FenceByTicket, kv.MetadataMemory)
	// storePoint is routed by keyspace.SystemKey.
	storePoint = kv.NewCommand[kv.Empty, kv.Empty](
		"gc.store_point", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("it adds a point as an automatic cycle would"),
		kv.MetadataMemory)
	advanceEpoch = kv.NewCommand[rangestate.AdvanceGCEpoch, advanceResponse](
		"gc.advance_epoch", kv.ForNodes, kv.AuditName, kv.FenceByField("Epoch"),
		kv.OwnMemoryLimit("the bytes are one range's manifest, and a walk has walkConcurrency calls in flight"))
	getManifest = kv.NewQuery[nodeapi.CallerVersion, RangeManifest](
		"gc.get_manifest", kv.ForClusterAdmin, kv.MetadataMemory)
)

type advanceResponse struct {
	Span   keyspace.Span        `cbor:"1,keyasint"`
	Nodes  []keyspace.NodeID    `cbor:"2,keyasint"`
	Uses   []objectUse          `cbor:"3,keyasint"`
	Purges rangestate.PurgeList `cbor:"4,keyasint,omitempty"`
	Leader keyspace.NodeID      `cbor:"8,keyasint"`
	// The rest is for the recovery point.
	Content          []byte `cbor:"5,keyasint"`
	IsManualBoundary bool   `cbor:"6,keyasint,omitempty"`
	CompleteUntil    int64  `cbor:"7,keyasint"`
	// NeedsUpload is set if Content may lack range deletions, since their upload has not committed.
	NeedsUpload bool `cbor:"9,keyasint,omitempty"`
	// HasExposedImport is set, with NeedsUpload, if Content may have imported rows without the writes that hide them.
	HasExposedImport bool `cbor:"50,keyasint,omitempty"`
}

func (r advanceResponse) GetSpan() keyspace.Span { return r.Span }

// objectUse is one reference to an object.
type objectUse struct {
	Object         manifest.ObjectID `cbor:"1,keyasint"`
	Bytes          int64             `cbor:"2,keyasint"`
	IsPartlyErased bool              `cbor:"3,keyasint,omitempty"`
	ObjectSize     int64             `cbor:"4,keyasint"`
	// IsPartial is set unless the reference makes all of the object visible.
	IsPartial bool `cbor:"5,keyasint,omitempty"`
}

// Report describes a completed collection.
type Report struct {
	Epoch          keyspace.GCEpoch `cbor:"1,keyasint" json:"epoch"`
	DeletedObjects int              `cbor:"2,keyasint" json:"deleted_objects"`
	DeletedBytes   int64            `cbor:"3,keyasint" json:"deleted_bytes"`
	// KeptObjects are referenced, or were uploaded during the collection.
	KeptObjects int   `cbor:"4,keyasint" json:"kept_objects"`
	KeptBytes   int64 `cbor:"5,keyasint" json:"kept_bytes"`
	// ReferencedBytes estimates the part of KeptBytes that manifests make visible.
	ReferencedBytes int64 `cbor:"6,keyasint" json:"referenced_bytes"`
	// ForeignObjects lie under the cluster's data prefix but are not named like data objects. They are never deleted.
	ForeignObjects int `cbor:"7,keyasint" json:"foreign_objects"`
	// RepairedObjects and LostObjects were referenced, but missing or truncated. The former were rebuilt from hot copies.
	RepairedObjects int    `cbor:"8,keyasint" json:"repaired_objects"`
	LostObjects     int    `cbor:"9,keyasint" json:"lost_objects"`
	FirstLostObject string `cbor:"10,keyasint" json:"first_lost_object,omitempty"`
	// IsVersioned means that the bucket keeps deleted objects as old versions.
	IsVersioned bool `cbor:"11,keyasint" json:"versioned"`
	// Expiration, unless it is empty, says that a lifecycle rule will delete objects of the cluster.
	Expiration string `cbor:"210,keyasint,omitempty" json:"expiration,omitempty"`
	// RetainedObjects are unreferenced, but a recovery point names them or a range that did not answer may need them.
	RetainedObjects int   `cbor:"12,keyasint" json:"retained_objects"`
	RetainedBytes   int64 `cbor:"13,keyasint" json:"retained_bytes"`
	// UnavailableSpans counts the spans whose ranges did not answer. The recovery point has their previous manifests.
	UnavailableSpans int `cbor:"14,keyasint" json:"unavailable_spans"`
	// PointID is the recovery point that the collection published.
	PointID keyspace.GCEpoch `cbor:"15,keyasint" json:"recovery_point"`
	// UnuploadedDeletions counts the spans that may have range deletions which the point's manifests lack.
	UnuploadedDeletions int `cbor:"16,keyasint,omitempty" json:"unuploaded_deletions,omitempty"`
	// SilentNodeIDs did not answer, so their overflow objects stay.
	SilentNodeIDs []keyspace.NodeID `cbor:"25,keyasint,omitempty" json:"silent_overflow_nodes,omitempty"`
	// PinnedObjects are unreferenced, but stay until UnpinObjects.
	PinnedObjects int `cbor:"30,keyasint,omitempty" json:"pinned_objects,omitempty"`
	// SnapshotObjects are referenced by no range, but by the named snapshots SnapshotNames.
	SnapshotObjects int      `cbor:"40,keyasint,omitempty" json:"snapshot_objects,omitempty"`
	SnapshotBytes   int64    `cbor:"41,keyasint,omitempty" json:"snapshot_bytes,omitempty"`
	SnapshotNames   []string `cbor:"42,keyasint,omitempty" json:"snapshots,omitempty"`
}

// RunCollection is PublishPoint, except that a grace of zero also drops the earlier recovery points.
func RunCollection(r *router.Router, grace time.Duration, deadline time.Time) (Report, error) {
	if grace == 0 {
		return fencing.CallSystemRange(r, runFullCollection, kv.Empty{}, deadline)
	}
	return PublishPoint(r, grace, deadline)
}

// PublishPoint publishes a recovery point and deletes all that is garbage now, after waiting for grace.
// Uploads in progress are refused and repeated. A zero deadline never passes.
func PublishPoint(r *router.Router, grace time.Duration, deadline time.Time) (Report, error) {
	return router.CallRange(r, runCollection, keyspace.SystemKey, grace, deadline)
}

// StorePoint publishes a recovery point and deletes no data object. It does nothing under gc_paused or during a restore.
func StorePoint(r *router.Router, deadline time.Time) error {
	_, err := router.CallRange(r, storePoint, keyspace.SystemKey, kv.Empty{}, deadline)
	return err
}

// RangeManifest is the manifest of one range.
type RangeManifest struct {
	RangeID          keyspace.RangeID  `cbor:"1,keyasint"`
	Span             keyspace.Span     `cbor:"2,keyasint"`
	Manifest         manifest.Manifest `cbor:"3,keyasint"`
	IsManualBoundary bool              `cbor:"4,keyasint,omitempty"`
}

// GetSpan implements rangewalk.Response.
func (m RangeManifest) GetSpan() keyspace.Span { return m.Span }

// VisitManifests passes the manifest of each user range to visit, one at a time. They are not read at one instant, so they overlap if ranges merge meanwhile.
func VisitManifests(r *router.Router, deadline time.Time, visit func(RangeManifest)) error {
	options := rangewalk.Options{Span: keyspace.UserSpan, Concurrency: walkConcurrency, Deadline: deadline}
	type identity struct {
		rangeID keyspace.RangeID
		span    keyspace.Span
	}
	isVisited := map[identity]bool{}
	return rangewalk.CallAll(r, getManifest, nodeapi.GetCallerVersion(), options, func(m RangeManifest) {
		if key := (identity{m.RangeID, m.Span}); !isVisited[key] {
			isVisited[key] = true
			visit(m)
		}
	})
}

// Holder is one reference that keeps an object alive.
type Holder struct {
	RangeID   keyspace.RangeID
	Reference manifest.Reference
}

// FindHolders returns the references to an object, in key order.
func FindHolders(r *router.Router, object manifest.ObjectID, deadline time.Time) (holders []Holder, err error) {
	err = VisitManifests(r, deadline, func(m RangeManifest) {
		for reference := range m.Manifest.ListReferences() {
			if reference.Table.Object == object {
				holders = append(holders, Holder{m.RangeID, *reference})
			}
		}
	})
	slices.SortStableFunc(holders, func(a, b Holder) int { return cmp.Compare(a.Reference.Span.Start, b.Reference.Span.Start) })
	return holders, err
}
