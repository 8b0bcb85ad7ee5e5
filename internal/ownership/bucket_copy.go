package ownership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/sched"
)

// A copy of the bucket has the label too, and an endpoint can begin to lead to one at any time. So an upload counts only
// once most of the cluster's first members have found it in their bucket. One that finds the label without it has a
// veto, since the nodes that use the copy may be the majority.
const (
	// maxWitnessCount replaces minWitnessCount if too few of those reach their bucket.
	minWitnessCount, maxWitnessCount = 3, 9
	maxWitnessTimeout                = 30 * time.Second
	// After a majority, the others get as long again, and at least minVetoDelay. A later veto stops the next uploads.
	minVetoDelay = 100 * time.Millisecond
)

// getObjectVersion is the node method that looks for an object in that node's bucket.
var getObjectVersion = kv.Method[versionRequest, objstore.Version]{
	Name: "ownership.get_object_version", IsReadOnly: true, IsUrgent: true,
}

type versionRequest struct {
	Name    string        `cbor:"1,keyasint"`
	Timeout time.Duration `cbor:"2,keyasint"`
}

var errOtherBucket = errors.New("use different copies of the bucket; restart the one that uses the copy with the right bucket")

// bucketComparer runs on every node.
type bucketComparer struct {
	*nodeapi.Services
	guard *Guard
	peers Peers
	// probeSignal follows an upload that a witness did not find.
	probeSignal sched.Signal
}

func startBucketComparer(services *nodeapi.Services, guard *Guard, peers Peers) {
	c := &bucketComparer{services, guard, peers, services.Scheduler.NewSignal()}
	nodeapi.RegisterNodeMethod(services.Methods, getObjectVersion, c.serveGetObjectVersion)
	services.Objects.SetUploadCheck(c.checkUpload)
	services.Scheduler.Go(c.runProbes)
}

func (c *bucketComparer) checkUpload(name string, version objstore.Version, deadline time.Time) error {
	err := c.askWitnesses(name, version, deadline, false)
	if errors.Is(err, errOtherBucket) {
		if actual, ownErr := c.serveGetObjectVersion(versionRequest{name, firstTimeout}); ownErr == nil && actual != version {
			return kv.NewError(kv.StatusRetry, "the object was collected or replaced after its upload")
		}
	}
	return err
}

func (c *bucketComparer) serveGetObjectVersion(request versionRequest) (objstore.Version, error) {
	deadline := c.Scheduler.Now().Add(min(request.Timeout, maxWitnessTimeout))
	attributes, err := c.Objects.GetAttributes(objstore.PriorityRead, request.Name, deadline)
	if errors.Is(err, objstore.ErrNotFound) {
		// A bucket without the label is evidently wrong, and has no veto.
		return objstore.VersionAbsent, c.Objects.FindLabel(objstore.PriorityRead, deadline)
	}
	return attributes.Version, err
}

// listWitnesses returns the members by ID, those that are suspected last, and the number of the others.
func (c *bucketComparer) listWitnesses() (nodeIDs []keyspace.NodeID, aliveCount int) {
	var suspectedIDs []keyspace.NodeID
	for _, node := range c.Host.GetSystemState().Nodes {
		if !node.HasAddress() {
			continue
		} else if c.peers.IsAlive(node.ID) {
			nodeIDs = append(nodeIDs, node.ID)
		} else {
			suspectedIDs = append(suspectedIDs, node.ID)
		}
	}
	slices.Sort(nodeIDs)
	return append(nodeIDs, suspectedIDs...), len(nodeIDs)
}

// askWitnesses returns nil if a majority of the witnesses has found the object with the version that this node saw, and
// none has objected. A probe waits for all that are not suspected.
func (c *bucketComparer) askWitnesses(name string, version objstore.Version, deadline time.Time, isProbe bool) error {
	nodeIDs, aliveCount := c.listWitnesses()
	getTimeout := func() time.Duration { return min(deadline.Sub(c.Scheduler.Now()), maxWitnessTimeout) }
	timeout, count := getTimeout(), min(len(nodeIDs), minWitnessCount)
	if aliveCount > minWitnessCount {
		timeout /= 2
	}
	err := c.countVotes(nodeIDs[:min(count, max(aliveCount, count/2+1))], count, versionRequest{name, timeout}, version, isProbe)
	if err != nil && !errors.Is(err, errOtherBucket) && aliveCount > minWitnessCount {
		count = min(aliveCount, maxWitnessCount)
		err = c.countVotes(nodeIDs[:count], count, versionRequest{name, getTimeout()}, version, isProbe)
	}
	return err
}

// countVotes asks nodeIDs in parallel, and requires a majority of witnessCount.
func (c *bucketComparer) countVotes(
	nodeIDs []keyspace.NodeID, witnessCount int, request versionRequest, expected objstore.Version, isProbe bool,
) (failure error) {
	votes, startTime := sched.NewQueue[error](c.Scheduler), c.Scheduler.Now()
	for _, nodeID := range nodeIDs {
		if nodeID == c.NodeID {
			votes.Push(nil)
			continue
		}
		c.Scheduler.Go(func() {
			actual, err := router.CallNode(c.Router, getObjectVersion, nodeID, request, startTime.Add(request.Timeout))
			if err != nil {
				// The cause is not wrapped, since its status would be taken for that of the upload.
				err = fmt.Errorf("node %d cannot confirm that its bucket has the object: %s", nodeID, err.Error())
			} else if actual != expected {
				if err = fmt.Errorf("nodes %d and %d %w", c.NodeID, nodeID, errOtherBucket); !isProbe {
					c.probeSignal.Notify()
				}
			}
			votes.Push(err)
		})
	}
	var vetoDeadline time.Time
	foundCount := 0
	for voteCount := 0; voteCount < len(nodeIDs); {
		received := votes.TakeAll(nil, vetoDeadline)
		if len(received) == 0 {
			break
		}
		for _, vote := range received {
			if voteCount++; errors.Is(vote, errOtherBucket) {
				return vote
			} else if vote != nil {
				failure = vote
			} else if foundCount++; foundCount == witnessCount/2+1 && !isProbe {
				now := c.Scheduler.Now()
				vetoDeadline = now.Add(min(max(now.Sub(startTime), minVetoDelay), request.Timeout))
			}
		}
	}
	if foundCount > witnessCount/2 {
		return nil
	}
	return failure
}

// runProbes compares the buckets after the start, and after a witness has not found an upload, which a collection may
// also cause. While they differ, this node stores no data, and status reports it.
func (c *bucketComparer) runProbes() {
	for ; ; c.probeSignal.Wait(time.Time{}) {
		for !c.guard.IsOwner() {
			c.Scheduler.Sleep(tickInterval)
		}
		for delay := renewalInterval; ; delay = min(delay+tickInterval, retryTimeout) {
			err := c.probeBucket()
			if err == nil || errors.Is(err, errOtherBucket) {
				c.Objects.SetBucketConflict(err)
			}
			if err == nil {
				break
			}
			c.Scheduler.Sleep(delay)
		}
	}
}

// probeBucket stores an object that no earlier copy of the bucket has.
func (c *bucketComparer) probeBucket() error {
	name, deadline := fmt.Sprintf("%s/probe-%d", c.ClusterID, c.NodeID), c.Scheduler.Now().Add(maxWitnessTimeout)
	if err := c.Objects.FindLabel(objstore.PriorityCollection, deadline); err != nil {
		return err
	}
	if err := c.guard.options.ObjectStore.Put(name, codec.Marshal(c.Scheduler.Random().Uint64()), deadline); err != nil {
		return err
	}
	attributes, err := c.guard.options.ObjectStore.GetAttributes(name, deadline)
	if err != nil {
		return err
	}
	return c.askWitnesses(name, attributes.Version, deadline, true)
}
