package tiering

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var exportRange = kv.NewCommand[nodeapi.CallerVersion, ExportedRange](
	"tiering.export_range", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("an upload changes no value"),
	kv.MetadataMemory)

// ExportedRange gives each key of Span a value or absence that a get could have returned during the export.
type ExportedRange struct {
	Span             keyspace.Span        `cbor:"1,keyasint"`
	Manifest         manifest.Manifest    `cbor:"2,keyasint"`
	IsManualBoundary bool                 `cbor:"3,keyasint,omitempty"`
	Purges           rangestate.PurgeList `cbor:"4,keyasint,omitempty"`
}

// GetSpan implements rangewalk.Response.
func (r ExportedRange) GetSpan() keyspace.Span { return r.Span }

// ExportRanges uploads the ranges that overlap options.Span, and passes each to visit, one call at a time.
func ExportRanges(r *router.Router, options rangewalk.Options, visit func(ExportedRange)) error {
	options.Concurrency = walkConcurrency
	return rangewalk.CallAll(r, exportRange, nodeapi.GetCallerVersion(), options, visit)
}

// serveExportRange admits no expiry or import between the seal and the manifest that it returns. Either could change a key's
// cold value while its newest one is only hot.
func (u *uploader) serveExportRange(target nodeapi.RangeTarget, caller nodeapi.CallerVersion) (ExportedRange, error) {
	if err := caller.CheckSupport(u.ActiveVersion); err != nil {
		return ExportedRange{}, err
	}
	rangeID := target.State.Descriptor.ID
	term, release := u.Host.HoldExpiry(rangeID)
	defer release()
	if _, err := u.serveTierRange(target, kv.Empty{}); err != nil {
		return ExportedRange{}, err
	}
	// The hold binds neither another leader, nor another range that has owned some of the keys.
	replica, isFound := u.Host.GetReplica(rangeID)
	if !isFound || replica.Term != term || replica.State.Descriptor.Epoch != target.State.Descriptor.Epoch {
		return ExportedRange{}, kv.NewError(kv.StatusRetry, "the leader or the bounds of range %d have changed", rangeID)
	}
	descriptor := &replica.State.Descriptor
	return ExportedRange{descriptor.Span, replica.State.Manifest, descriptor.IsManualBoundary, replica.State.Purges}, nil
}
