package backup

import (
	"slices"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
)

// maxFailureSurplus is by how many the failed copies may outnumber the others before the nodes get no more.
const maxFailureSurplus = 4

// delegateObjects has the nodes copy objects, and returns those that are left to this process. That path finds the
// cause of any failure that matters.
func (j *job) delegateObjects(
	pool *nodePool, nodeCount int, objects []*object, newRequest func(*object) directRequest,
) (remaining []*object) {
	bucket, isBucket := j.Location.(*bucketLocation)
	if j.Address == (BucketAddress{}) || len(objects) == 0 || isBucket && bucket.isSharded {
		return objects
	}
	// Neighbouring objects belong to one range, and so to one node.
	objects = slices.Clone(objects)
	j.scheduler.Random().Shuffle(len(objects), func(a, b int) { objects[a], objects[b] = objects[b], objects[a] })
	j.beginPhase("copying objects on the nodes", len(objects), sumSizes(objects))
	var failureSurplus atomic.Int64
	_ = runUntilError(j.scheduler, len(objects), nodeCount*directCopyCount, func(index int) error {
		o := objects[index]
		request := newRequest(o)
		request.Address, request.Size, request.Tables = j.Address, o.size, o.tables
		deadline := rangewalk.LimitDeadline(j.Deadline, j.scheduler.Now().Add(transferTimeout))
		isCopied, err := callPoolNode(pool, j.Address.selectCopyMethod(), pool.selectNode(), o.key, request, deadline)
		if err == nil {
			failureSurplus.Add(-1)
			objects[index] = nil
			j.recordDelegation(o, isCopied)
		} else if failureSurplus.Add(1) >= maxFailureSurplus {
			return err
		}
		return nil
	})
	return slices.DeleteFunc(objects, func(o *object) bool { return o == nil })
}

func (j *job) recordDelegation(o *object, isCopied bool) {
	if j.recordStep(o.size); isCopied {
		j.recordCopy(o)
		j.mutex.Lock()
		defer j.mutex.Unlock()
		j.report.DirectCount++
	}
}
