// Package statesync bounds how stale a node's copy of the system state is, so that a revoked user cannot keep using
// a node that is cut off from the system range. A node confirms its copy with the system leader or, failing that,
// with other nodes, which pass on both the state and the age of their own confirmation.
package statesync

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	minInterval = time.Second
	// maxRequestRate bounds the requests per second that the system leader receives from a large cluster.
	maxRequestRate = 50
	// The timeout doubles after each round without a confirmation, so that a slow link still yields one.
	minTimeout = time.Second
	maxTimeout = 8 * time.Second
	// relayCount is the number of other nodes that one round asks.
	relayCount = 4
)

// The request of both methods is the version that the caller has.
var (
	confirmAtLeader = kv.NewQuery[system.Version, confirmation](
		"statesync.confirm_at_leader", kv.ForNodes, kv.MetadataMemory)
	confirmAtRelay = kv.NewQuery[system.Version, confirmation](
		"statesync.confirm_at_relay", kv.ForNodes, kv.MetadataMemory)
)

// confirmation states that the caller, once it has State, lacks no change that is older than Age.
type confirmation struct {
	// State is nil unless it is newer than the caller's.
	State *system.State `cbor:"1,keyasint,omitempty"`
	Age   time.Duration `cbor:"2,keyasint,omitempty"`
}

func newConfirmation(state *system.State, callerVersion system.Version, age time.Duration) confirmation {
	if state.Version <= callerVersion {
		state = nil
	}
	return confirmation{State: state, Age: age}
}

// Service confirms one node's system state. It is thread-safe.
type Service struct {
	*nodeapi.Services
	// currentAt is the last time at which the system range had no change that this node now lacks, or nil.
	currentAt atomic.Pointer[time.Time]
	startLoop sync.Once
}

// Start registers the package's methods. Its task starts with the first GetAge, so a node without TLS runs none.
func Start(services *nodeapi.Services) *Service {
	s := &Service{Services: services}
	nodeapi.RegisterRangeMethod(s.Methods, confirmAtLeader, serveAsLeader)
	nodeapi.RegisterNodeMethod(s.Methods, confirmAtRelay, s.serveAsRelay)
	return s
}

// GetAge returns how old a change can be that the node's system state lacks, if that state is read after this call.
// Nothing is known from the node's start to its first confirmation.
func (s *Service) GetAge() (age time.Duration, isKnown bool) {
	s.startLoop.Do(func() { s.Scheduler.Go(s.runLoop) })
	currentAt := s.currentAt.Load()
	if currentAt == nil {
		return 0, false
	}
	return s.Scheduler.Now().Sub(*currentAt), true
}

func serveAsLeader(target nodeapi.RangeTarget, version system.Version) (confirmation, error) {
	if target.State.System == nil {
		return confirmation{}, kv.NewError(kv.StatusInvalid, "key %q is not in the system range", target.Key)
	}
	return newConfirmation(target.State.System, version, 0), nil
}

func (s *Service) serveAsRelay(version system.Version) (confirmation, error) {
	age, isKnown := s.GetAge()
	if !isKnown {
		return confirmation{}, kv.NewError(kv.StatusRetry, "node %d has not confirmed its system state", s.NodeID)
	}
	return newConfirmation(s.Host.GetSystemState(), version, age), nil
}

func (s *Service) runLoop() {
	for timeout, isLeaderReached := minTimeout, false; ; {
		startTime, previous, state := s.Scheduler.Now(), s.currentAt.Load(), s.Host.GetSystemState()
		var relays []keyspace.NodeID
		if !isLeaderReached {
			relays = s.selectRelays(state)
		}
		isLeaderReached = s.requestConfirmations(state.Version, relays, timeout)
		if timeout = min(2*timeout, maxTimeout); s.currentAt.Load() != previous {
			timeout = minTimeout
		}
		interval := max(minInterval, time.Duration(len(state.Nodes))*time.Second/maxRequestRate)
		s.Scheduler.Sleep(max(interval-s.Scheduler.Now().Sub(startTime).Abs(), 0))
	}
}

func (s *Service) selectRelays(state *system.State) (relays []keyspace.NodeID) {
	for _, index := range s.Scheduler.Random().Perm(len(state.Nodes)) {
		if node := state.Nodes[index]; node.ID != s.NodeID && node.HasAddress() && len(relays) < relayCount {
			relays = append(relays, node.ID)
		}
	}
	return relays
}

// requestConfirmations asks the relays and the system leader concurrently.
func (s *Service) requestConfirmations(
	version system.Version, relays []keyspace.NodeID, timeout time.Duration,
) (isLeaderReached bool) {
	requestTime, count := s.Scheduler.Now(), len(relays)+1
	deadline := requestTime.Add(timeout)
	_ = sched.RunParallel(s.Scheduler, count, count, func(index int) error {
		var response confirmation
		var err error
		if index < len(relays) {
			response, err = router.CallNode(s.Router, confirmAtRelay, relays[index], version, deadline)
		} else {
			response, err = router.CallRange(s.Router, confirmAtLeader, keyspace.SystemKey, version, deadline)
			isLeaderReached = err == nil
		}
		if err == nil {
			s.recordConfirmation(response, requestTime)
		}
		return nil
	})
	return isLeaderReached
}

// recordConfirmation counts the age from requestTime, so that nodes that only confirm each other gain no time.
func (s *Service) recordConfirmation(response confirmation, requestTime time.Time) {
	if response.State != nil {
		s.Host.SetSystemState(response.State)
	}
	currentAt := requestTime.Add(-response.Age)
	for known := s.currentAt.Load(); known == nil || known.Before(currentAt); known = s.currentAt.Load() {
		s.currentAt.CompareAndSwap(known, &currentAt)
	}
}
