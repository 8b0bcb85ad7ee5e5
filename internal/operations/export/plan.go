package export

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
)

const planPrefix = "plan-"

// plan divides an export. Each process computes the same one.
type plan struct {
	selection  keyselect.Selection
	partitions []snapshotmeta.Partition
	// id is a digest of all that decides the rows and their files.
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
	digest := sha256.Sum256(codec.Marshal([]any{descriptor.ClusterID, descriptor.ID, p.selection, p.partitions, options.Encoding, options.FileSize}))
	p.id = hex.EncodeToString(digest[:12])
	return p, nil
}

// claimDestination records the plan, unless the destination has files of another export or program. It returns the files in the root.
func (e *Exporter) claimDestination() (fileSizes map[string]int64, _ error) {
	// A process stores its plan before any file, so this order never takes a concurrent part's file for a foreign one.
	fileSizes, err := e.options.Destination.ListFiles("")
	if err != nil {
		return nil, err
	}
	isClaimed, err := e.checkPlans()
	if err != nil || isClaimed {
		return fileSizes, err
	}
	for name := range fileSizes {
		if strings.HasPrefix(name, filePrefix) || name == ManifestName {
			return nil, kv.NewError(kv.StatusInvalid, "the destination already has the file %.200q; use an empty one", name)
		}
	}
	if err := e.writeJSON(progressDirectory+"/"+planPrefix+e.plan.id, e.newManifest(nil)); err != nil {
		return nil, err
	}
	// Of two exports that start at once, at least one finds the other now.
	_, err = e.checkPlans()
	return fileSizes, err
}

func (e *Exporter) checkPlans() (isClaimed bool, _ error) {
	records, err := e.options.Destination.ListFiles(progressDirectory)
	for name := range records {
		if name == planPrefix+e.plan.id {
			isClaimed = true
		} else if strings.HasPrefix(name, planPrefix) {
			return false, kv.NewError(kv.StatusInvalid,
				"the destination has an export of another snapshot, selection, format or file size (see %s/%.80s); use an empty one", progressDirectory, name)
		}
	}
	return isClaimed, err
}
