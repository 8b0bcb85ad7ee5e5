package ownership

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// A copy of the bucket has the label too, and an endpoint can begin to lead to one at any time. So an upload counts only
// once other members have found it in their bucket (witness.go). One that finds the label without it has a veto, since
// the nodes that use the copy may be the majority.

// getObjectVersion is the node method that looks for an object in that node's bucket.
var getObjectVersion = kv.NewQuery[versionRequest, objstore.Version](
	"ownership.get_object_version", kv.ForNodes, kv.MetadataMemory, kv.Urgent)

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
	silent      silentWitnesses
	// outages maps the ID of each witness whose connection is being checked to whether it is down.
	outages sync.Map

	endpoint string
	// isEndpointRefused is set if no member with a permitted endpoint has found the last probe.
	isEndpointRefused atomic.Bool
	// hasSeenUpload is set if this node has stored or voted on a data object since its last periodic probe.
	hasSeenUpload atomic.Bool
	// rollback and lastStored are the renewer's.
	rollback   *rollbackDetector
	lastStored *atomic.Pointer[ownerRecord]
}

func startBucketComparer(r *renewer) {
	services := r.Services
	c := &bucketComparer{
		Services: services, guard: r.guard, peers: r.peers, probeSignal: services.Scheduler.NewSignal(),
		endpoint: objstore.GetEndpoint(r.guard.options.ObjectStore), rollback: &r.rollback, lastStored: &r.lastStored,
	}
	nodeapi.RegisterNodeMethod(services.Methods, getObjectVersion, c.serveGetObjectVersion)
	c.registerEndpointMethods()
	services.Objects.SetUploadCheck(c.checkUpload)
	services.Objects.SetSuspensionCheck(c.getSuspension)
	services.Scheduler.Go(c.runProbes)
}

func (c *bucketComparer) checkUpload(name string, version objstore.Version, deadline time.Time, onFound func()) error {
	c.recordUpload(name)
	err := c.askWitnesses(name, version, deadline, false, onFound)
	if err == nil {
		_, err = c.findPermittedEndpoint(name, version, deadline)
	}
	return c.excludeOwnChange(name, version, err)
}

// excludeOwnChange returns voteErr, unless that is a veto and the object has changed in this node's bucket too.
func (c *bucketComparer) excludeOwnChange(name string, version objstore.Version, voteErr error) error {
	if errors.Is(voteErr, errOtherBucket) {
		if actual, err := c.serveGetObjectVersion(versionRequest{name, firstTimeout}); err == nil && actual != version {
			return kv.NewError(kv.StatusRetry, "the object was collected or replaced after its upload")
		}
	}
	return voteErr
}

func (c *bucketComparer) serveGetObjectVersion(request versionRequest) (objstore.Version, error) {
	c.recordUpload(request.Name)
	deadline := c.Scheduler.Now().Add(min(request.Timeout, maxWitnessTimeout))
	attributes, err := c.Objects.GetAttributes(objstore.PriorityRead, request.Name, deadline)
	if errors.Is(err, objstore.ErrNotFound) {
		// A bucket without the label is evidently wrong, and has no veto.
		return objstore.VersionAbsent, c.Objects.FindLabel(objstore.PriorityRead, deadline)
	}
	return attributes.Version, err
}

// runProbes compares the buckets after the start, and whenever waitForNextProbe returns. While they differ, this node
// stores no data, and status reports it.
func (c *bucketComparer) runProbes() {
	for {
		for !c.guard.IsOwner() {
			c.Scheduler.Sleep(tickInterval)
		}
		for delay := renewalInterval; c.probeBucket() != nil; delay = min(delay+tickInterval, retryTimeout) {
			c.Scheduler.Sleep(delay)
		}
		c.waitForNextProbe()
	}
}

// waitForNextProbe also returns once a witness has not found an upload, which a collection may cause too.
func (c *bucketComparer) waitForNextProbe() {
	for elapsed := renewalInterval; !c.probeSignal.Wait(c.Scheduler.Now().Add(renewalInterval)); elapsed += renewalInterval {
		isDue := elapsed >= leaderProbeInterval && c.isSystemLeader() && c.hasSeenUpload.Swap(false)
		if isDue || c.needsRegistration() || c.rollback.isSuspected.Load() {
			return
		}
	}
}

// probeBucket has the witnesses look for an object that no earlier copy of the bucket has.
func (c *bucketComparer) probeBucket() error {
	name, lastStored := fmt.Sprintf("%s/probe-%d", c.ClusterID, c.NodeID), c.lastStored.Load()
	version, err := c.storeProbe(name)
	if err != nil {
		return err
	}
	err = c.excludeOwnChange(name, version, c.askWitnesses(name, version, time.Time{}, true, func() {}))
	if err == nil || errors.Is(err, errOtherBucket) {
		c.Objects.SetBucketConflict(err)
	}
	if err == nil {
		err = c.registerEndpoint(name, version)
	}
	if err != nil {
		return err
	}
	return c.confirmToken(lastStored)
}

func (c *bucketComparer) storeProbe(name string) (version objstore.Version, _ error) {
	store, deadline := c.guard.options.ObjectStore, c.Scheduler.Now().Add(maxWitnessTimeout)
	if err := c.Objects.FindLabel(objstore.PriorityCollection, deadline); err != nil {
		return "", err
	}
	if err := store.Put(name, codec.Marshal(c.Scheduler.Random().Uint64()), deadline); err != nil {
		return "", err
	}
	err := objstore.ConfirmAbsence(c.Scheduler, deadline, func() error {
		attributes, err := store.GetAttributes(name, deadline)
		version = attributes.Version
		return err
	})
	return version, err
}
