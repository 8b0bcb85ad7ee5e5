// Package router sends requests to the nodes that can serve them. Clients, forwarding nodes and a node's services all use it.
//
// It keeps one stream per node and sends the requests that have queued up as one frame. It follows redirects,
// retries with backoff, and gives each write an ID and a stamp that make its retries take effect at most once (I10).
package router

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

// Options configures a Router. Scheduler, Dialer, and Endpoints or Local are required.
type Options struct {
	Scheduler sched.Scheduler
	Dialer    Dialer
	// Endpoints are the addresses to ask first. The router learns the others.
	Endpoints []string
	// Directory is the route cache. Nil selects a private one.
	Directory *directory.Directory
	// Local serves the requests for LocalAddress without the Dialer.
	Local        kv.Handler
	LocalAddress string
	// GetAddress returns a node's address, or "" to use the one that the router has learned. It must not block.
	GetAddress func(keyspace.NodeID) string
	// GetRecoveries, if set, returns those that the local node knows, or nil. It must not block.
	GetRecoveries func() *kv.Recoveries
	// MemoryLimit sizes the budget of GetForwardingBudget. Zero selects the smallest.
	MemoryLimit int64
	// MemoryBudget, if set, also counts that budget.
	MemoryBudget *memorybudget.Budget
}

// Router routes and retries operations. It is thread-safe.
type Router struct {
	options   Options
	scheduler sched.Scheduler
	directory *directory.Directory
	retries   retryQueue
	wakeup    sched.Signal // of the monitor task

	addressRequestTime atomic.Int64  // Unix nanoseconds
	addressDigest      atomic.Uint64 // of the addresses that were learned last
	hasCancellations   atomic.Bool
	hasSeenRejection   atomic.Bool // of credentials or the release, on any connection
	isRerouting        atomic.Bool
	isClosed           atomic.Bool

	// recoveries is the newest that any node has reported. It is replaced under mutex.
	recoveries atomic.Pointer[kv.Recoveries]

	// bucketRefusal is the last kv.NoBucketMessage, or nil.
	bucketRefusal atomic.Pointer[bucketRefusal]

	observeEffect    func(*kv.Request)
	forwardingBudget *responsebudget.Budget
	bucketWindow     BucketWindow

	// Every operation reads these two maps, so they are replaced under mutex and never modified. connections holds the newest one to each address.
	nodeAddresses atomic.Pointer[map[keyspace.NodeID]string]
	connections   atomic.Pointer[map[string]*atomic.Pointer[connection]]
	// sortedConnections saves each tick a sort, which was a quarter of its cost.
	sortedConnections atomic.Pointer[[]*connection]

	// mutex guards the fields below. It is never held together with a connection's mutex.
	mutex     sync.RWMutex
	clusterID keyspace.ClusterID
	addresses []string // the local address, the endpoints and all learned addresses; replaced, never modified
	// pooledAddresses has the nodes that were connected at the last tick, or is nil if they were fewer than poolSize. It is replaced, never modified.
	pooledAddresses []string
}

// New returns a Router, which connects on demand. Its tasks end on Close or with the scheduler.
func New(options Options) *Router {
	r := &Router{options: options, scheduler: options.Scheduler, directory: options.Directory, wakeup: options.Scheduler.NewSignal()}
	r.forwardingBudget = responsebudget.NewWithin(options.MemoryBudget, options.Scheduler, options.MemoryLimit)
	r.nodeAddresses.Store(&map[keyspace.NodeID]string{})
	r.connections.Store(&map[string]*atomic.Pointer[connection]{})
	r.sortConnections()
	if r.directory == nil {
		r.directory = directory.New()
	}
	r.rebuildAddresses()
	r.scheduler.Go(r.runMonitor)
	return r
}

// GetDirectory returns the route cache.
func (r *Router) GetDirectory() *directory.Directory { return r.directory }

// GetScheduler returns the scheduler on which the router runs.
func (r *Router) GetScheduler() sched.Scheduler { return r.scheduler }

// GetForwardingBudget returns the memory for the responses that a node passes on. It is apart from the memory with
// which the node serves reads, because a holder of this one waits for that one.
func (r *Router) GetForwardingBudget() *responsebudget.Budget { return r.forwardingBudget }

// GetBucketWindow returns the window of the batches that a node forwards.
func (r *Router) GetBucketWindow() *BucketWindow { return &r.bucketWindow }

// GetEndpoints returns Options.Endpoints.
func (r *Router) GetEndpoints() []string { return r.options.Endpoints }

// SetClusterID restricts the router to one cluster. Without it, the router adopts the cluster of the first node that answers.
func (r *Router) SetClusterID(clusterID keyspace.ClusterID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clusterID = clusterID
}

// GetClusterID returns zero until the router has a cluster.
func (r *Router) GetClusterID() keyspace.ClusterID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.clusterID
}

// Submit starts operations. It never blocks, so the submitter bounds their number. Operations may take effect in any order.
func (r *Router) Submit(operations ...*Operation) {
	now := r.scheduler.Now()
	for _, operation := range operations {
		operation.Response, operation.attempts = kv.Response{}, attemptState{}
		operation.isCancelled.Store(false)
		operation.isInterrupted.Store(false)
		if err := operation.Request.Validate(); err != nil {
			operation.Response = kv.Response{Status: kv.StatusInvalid, Message: err.Error()}
			operation.complete()
			continue
		}
		r.dispatchOperation(operation, now)
	}
}

// InterruptOperation is Cancel for a cause other than a timeout. Only the response's message differs.
func (r *Router) InterruptOperation(operation *Operation) {
	operation.isInterrupted.Store(true)
	r.Cancel(operation)
}

// Cancel makes a submitted operation complete promptly, as if its deadline had passed. It does nothing to a completed one.
func (r *Router) Cancel(operation *Operation) {
	operation.isCancelled.Store(true)
	if !r.hasCancellations.Swap(true) {
		r.wakeup.Notify()
	}
}

// Close completes all current and later operations as unavailable or of unknown outcome, and closes the streams.
func (r *Router) Close() {
	r.mutex.Lock()
	r.isClosed.Store(true)
	r.mutex.Unlock()
	r.wakeup.Notify()
	for _, connection := range r.listConnections() {
		connection.closeWithError(errClosed)
	}
	for _, operation := range r.retries.closeAndDrain() {
		operation.abandon(errClosed.Error())
	}
}

// listConnections returns the newest connection to each address, in a deterministic order. The caller must not modify the list.
func (r *Router) listConnections() []*connection { return *r.sortedConnections.Load() }

// sortConnections follows each change of the connections. It requires the mutex.
func (r *Router) sortConnections() {
	byAddress := *r.connections.Load()
	connections := make([]*connection, 0, len(byAddress))
	for _, address := range slices.Sorted(maps.Keys(byAddress)) {
		connections = append(connections, byAddress[address].Load())
	}
	r.sortedConnections.Store(&connections)
}

// learnCluster stores the addresses and routes that a node reported, unless the node belongs to another cluster.
func (r *Router) learnCluster(response *kv.GetRoutesResponse) error {
	if err := r.learnAddresses(response); err != nil {
		return err
	}
	r.learnRecoveries(response.Recoveries)
	r.directory.UpdateAll(response.Routes)
	return nil
}

func (r *Router) learnAddresses(response *kv.GetRoutesResponse) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clusterID == (keyspace.ClusterID{}) {
		r.clusterID = response.ClusterID
	}
	if response.ClusterID != r.clusterID {
		return fmt.Errorf("the node belongs to cluster %s, expected %s", response.ClusterID, r.clusterID)
	}
	if response.Addresses == nil {
		return nil
	}
	r.addressDigest.Store(response.AddressDigest)
	nodeAddresses, hasChanged := maps.Clone(*r.nodeAddresses.Load()), false
	for nodeID, address := range response.Addresses {
		if address != "" && nodeAddresses[nodeID] != address {
			nodeAddresses[nodeID], hasChanged = address, true
		}
	}
	if hasChanged {
		r.nodeAddresses.Store(&nodeAddresses)
		r.rebuildAddresses()
	}
	return nil
}

func (r *Router) rebuildAddresses() {
	candidates := slices.Concat(r.options.Endpoints, slices.Sorted(maps.Values(*r.nodeAddresses.Load())))
	if r.options.Local != nil {
		candidates = slices.Insert(candidates, 0, r.options.LocalAddress)
	}
	isListed := map[string]bool{}
	r.addresses = slices.DeleteFunc(candidates, func(address string) bool {
		isDuplicate := isListed[address]
		isListed[address] = true
		return isDuplicate
	})
}

// IsClosed reports whether Close has been called.
func (r *Router) IsClosed() bool { return r.isClosed.Load() }
