package gc

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// pruneDamagedObjects removes those entries of system.BucketDamage whose tables are intact again or unreferenced.
// A listing does not show corruption, so it reads the tables. An entry stays if its check is inconclusive.
func (c *collector) pruneDamagedObjects(objects []system.DamagedObject) error {
	if len(objects) == 0 {
		return nil
	}
	references := make([][]manifest.Reference, len(objects))
	// A range without a quorum must not hold up the cycle.
	options := rangewalk.Options{Span: keyspace.UserSpan, Concurrency: walkConcurrency, CallTimeout: advanceTimeout}
	err := rangewalk.CallAll(c.Router, getManifest, nodeapi.GetCallerVersion(), options, func(current RangeManifest) {
		for reference := range current.Manifest.ListReferences() {
			isDamaged := func(object system.DamagedObject) bool { return object.IncludesTable(&reference.Table) }
			if index := slices.IndexFunc(objects, isDamaged); index >= 0 {
				references[index] = append(references[index], *reference)
			}
		}
	})
	if err != nil {
		c.Logger.Warn("the damaged objects were not checked again", "object_count", len(objects), "error", err)
		return nil
	}
	var change system.ChangeBucketDamage
	for index, object := range objects {
		if c.checkReferences(references[index]) == nil {
			change.RemovedObjects = append(change.RemovedObjects, object)
		}
	}
	if len(change.RemovedObjects) == 0 {
		return nil
	}
	return tiering.CommitDamageChange(c.Services, change)
}

func (c *collector) checkReferences(references []manifest.Reference) error {
	return sched.RunParallel(c.Scheduler, len(references), contentConcurrency, func(index int) error {
		return tiering.CheckReference(c.Services, references[index], presenceRequestTimeout)
	})
}
