package export

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// plan divides an export. Each process computes the same one.
type plan struct {
	selection  keyselect.Selection
	partitions []snapshotmeta.Partition
	// id is a digest of all that decides the bytes of the files, which includes the release.
	id string
}

func createPlan(source Source, options Options) (p plan, _ error) {
	descriptor := source.GetDescriptor()
	// The source returns the rules with the partitions, and the bounds do not depend on them.
	selection, err := snapshotmeta.Query{Spans: options.Query.Spans}.SelectKeys(descriptor, nil)
	if err != nil {
		return p, err
	}
	bounds, _ := selection.GetBounds()
	partitions, rules, err := source.ListPartitions(bounds)
	if err != nil {
		return p, err
	}
	if p.selection, err = options.Query.SelectKeys(descriptor, rules); err != nil {
		return p, err
	}
	p.partitions = slices.DeleteFunc(partitions, func(partition snapshotmeta.Partition) bool { return !p.selection.MayOverlap(partition.Span) })
	digest := sha256.Sum256(codec.Marshal([]any{version.Release, descriptor.ClusterID, descriptor.ID, p.selection, p.partitions, options.Encoding, options.FileSize}))
	p.id = hex.EncodeToString(digest[:12])
	return p, nil
}
