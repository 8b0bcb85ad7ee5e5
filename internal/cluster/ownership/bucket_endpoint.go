package ownership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// All witnesses may use one copy of the bucket. So a node uploads only through an endpoint in system.BucketIdentity, or
// if a member with such an endpoint finds the object. If that member finds a probe, the node's endpoint is added.

// endpointWitnessCount random members are asked for an object of a node whose endpoint is not permitted.
const endpointWitnessCount = 8

var (
	// getEndpoint and getEndpointVote are node methods, and the others are range methods of the system range.
	getEndpoint     = kv.NewQuery[kv.Empty, string]("ownership.get_endpoint", kv.ForClusterAdmin, kv.MetadataMemory)
	getEndpointVote = kv.NewQuery[versionRequest, endpointVote](
		"ownership.get_endpoint_vote", kv.ForNodes, kv.MetadataMemory, kv.Urgent)
	changeBucket = kv.NewCommand[system.ChangeBucket, *system.State](
		"ownership.change_bucket", kv.ForNodes, kv.AuditName, kv.FenceByField("AcceptCount"), kv.MetadataMemory)
	acceptBucket = kv.NewCommand[fencing.Request[string], *system.State](
		"ownership.accept_bucket", kv.ForClusterAdmin, fencing.AuditChange(kv.FormatFields[string]), kv.FenceByTicket,
		kv.MetadataMemory)
)

type endpointVote struct {
	Endpoint string           `cbor:"1,keyasint"`
	Version  objstore.Version `cbor:"2,keyasint"`
}

// GetBucketEndpoint returns the endpoint and bucket that a running node uses.
func GetBucketEndpoint(r *router.Router, nodeID keyspace.NodeID, deadline time.Time) (string, error) {
	return router.CallNode(r, getEndpoint, nodeID, kv.Empty{}, deadline)
}

// AcceptBucket declares that endpoint, a result of GetBucketEndpoint, leads to the cluster's bucket.
func AcceptBucket(r *router.Router, endpoint string, deadline time.Time) error {
	_, err := fencing.CallSystemRange(r, acceptBucket, endpoint, deadline)
	return err
}

func (c *bucketComparer) registerEndpointMethods() {
	nodeapi.RegisterNodeMethod(c.Methods, getEndpoint, func(kv.Empty) (string, error) { return c.endpoint, nil })
	nodeapi.RegisterNodeMethod(c.Methods, getEndpointVote, func(request versionRequest) (endpointVote, error) {
		version, err := c.serveGetObjectVersion(request)
		return endpointVote{c.endpoint, version}, err
	})
	nodeapi.RegisterRangeMethod(c.Methods, changeBucket, c.serveChangeBucket)
	nodeapi.RegisterRangeMethod(c.Methods, acceptBucket, c.serveAcceptBucket)
}

func (c *bucketComparer) serveChangeBucket(_ nodeapi.RangeTarget, change system.ChangeBucket) (*system.State, error) {
	result, err := c.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: &system.Command{ChangeBucket: &change}})
	if err != nil {
		return nil, err
	}
	return result.State.System, nil
}

func (c *bucketComparer) serveAcceptBucket(_ nodeapi.RangeTarget, request fencing.Request[string]) (*system.State, error) {
	change := &system.ChangeBucket{Endpoint: request.Change, IsAccepted: true}
	return fencing.CommitCommand(c.Services, request.Ticket, system.Command{ChangeBucket: change})
}

// requestChange fails if an operator has accepted a bucket since change.AcceptCount was read, so that the probe is repeated.
func (c *bucketComparer) requestChange(change system.ChangeBucket) error {
	state, err := router.CallRange(c.Router, changeBucket, keyspace.SystemKey, change, c.Scheduler.Now().Add(retryTimeout))
	if err != nil {
		return err
	}
	c.Host.SetSystemState(state)
	if state.Bucket.AcceptCount != change.AcceptCount {
		return errors.New("an operator has accepted a bucket meanwhile")
	}
	return nil
}

func (c *bucketComparer) getBucketIdentity() system.BucketIdentity {
	return c.Host.GetSystemState().Bucket
}

func (c *bucketComparer) needsRegistration() bool {
	return !slices.Contains(c.getBucketIdentity().Endpoints, c.endpoint)
}

// registerEndpoint follows a probe that the witnesses have found.
func (c *bucketComparer) registerEndpoint(probeName string, version objstore.Version) error {
	if !c.needsRegistration() {
		return nil
	}
	acceptCount := c.getBucketIdentity().AcceptCount
	witnessEndpoint, err := c.findPermittedEndpoint(probeName, version, c.Scheduler.Now().Add(maxWitnessTimeout))
	if c.isEndpointRefused.Store(err != nil); err != nil {
		return err
	}
	return c.requestChange(system.ChangeBucket{Endpoint: c.endpoint, WitnessEndpoint: witnessEndpoint, AcceptCount: acceptCount})
}

// findPermittedEndpoint returns one that leads to an object that this node has stored.
func (c *bucketComparer) findPermittedEndpoint(name string, version objstore.Version, deadline time.Time) (string, error) {
	if c.getBucketIdentity().PermitsEndpoint(c.endpoint) {
		return c.endpoint, nil
	}
	nodeIDs := slices.DeleteFunc(c.listWitnesses(), func(id keyspace.NodeID) bool { return id == c.NodeID || !c.peers.IsAlive(id) })
	c.Scheduler.Random().Shuffle(len(nodeIDs), func(a, b int) { nodeIDs[a], nodeIDs[b] = nodeIDs[b], nodeIDs[a] })
	votes, pendingCount := sched.NewQueue[endpointVote](c.Scheduler), min(len(nodeIDs), endpointWitnessCount)
	for _, nodeID := range nodeIDs[:pendingCount] {
		c.Scheduler.Go(func() {
			// A failed call gives a vote without an endpoint.
			vote, _ := router.CallNode(c.Router, getEndpointVote, nodeID, versionRequest{name, maxWitnessTimeout}, deadline)
			votes.Push(vote)
		})
	}
	for pendingCount > 0 {
		for _, vote := range votes.TakeAll(nil, time.Time{}) {
			if pendingCount--; vote.Version == version && c.getBucketIdentity().PermitsEndpoint(vote.Endpoint) {
				return vote.Endpoint, nil
			}
		}
	}
	return "", c.describeUnknownEndpoint()
}

func (c *bucketComparer) describeUnknownEndpoint() error {
	return fmt.Errorf("%q may be a copy of the cluster's bucket, which `tierkv bucket status` names: correct the --s3 flags of "+
		"node %d, or run `tierkv bucket accept %[2]d` if all objects were moved there", c.endpoint, c.NodeID)
}

// getSuspension returns the reason for which this node must neither upload nor evict, if any.
func (c *bucketComparer) getSuspension() error {
	switch identity := c.getBucketIdentity(); {
	case identity.IsRolledBack || c.rollback.isSuspected.Load() && c.isSystemLeader():
		return errRolledBack
	case c.isEndpointRefused.Load() && !identity.PermitsEndpoint(c.endpoint):
		return c.describeUnknownEndpoint()
	}
	return nil
}

var errRolledBack = errors.New("the bucket was replaced by an earlier copy, so uploads and eviction have stopped: " +
	"copy all missing objects into the right bucket, then run `tierkv bucket accept NODE_ID` and `tierkv gc run`")
