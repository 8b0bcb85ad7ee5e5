// Package discovery lets nodes that have changed their addresses find each other through their join addresses.
// It acts only while a node cannot reach the system range, which otherwise records and distributes all addresses.
package discovery

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	roundInterval = time.Second
	// intervalPerNode stretches the rounds of a large cluster, in which every message lists all nodes, and every node
	// begins with the same join addresses.
	intervalPerNode = 20 * time.Millisecond
	callTimeout     = 3 * time.Second
	// partnerCount is the number of nodes that one round calls.
	partnerCount = 3
	// maxHintAge is in rounds. It is several times what a hint needs to reach 1,000 nodes.
	maxHintAge = 30
)

var exchangeHints = kv.NewCommand[message, message](
	"discovery.exchange_hints", kv.ForNodes, kv.AuditName,
	kv.NoFence("a hint proves nothing, and is verified before use"), kv.MetadataMemory, kv.Repeatable)

type message struct {
	ClusterID            keyspace.ClusterID       `cbor:"1,keyasint"`
	ClusterVersion       int                      `cbor:"2,keyasint"`
	NewestClusterVersion int                      `cbor:"110,keyasint"`
	Hints                map[keyspace.NodeID]hint `cbor:"3,keyasint"`
	SystemVersion        system.Version           `cbor:"4,keyasint"`
	// State is set in a response if it is newer than the caller's. It has the nodes that no longer send hints.
	State *system.State `cbor:"5,keyasint,omitempty"`
}

// hint is an address that a node gave as its own.
type hint struct {
	Address string `cbor:"1,keyasint"`
	// Age grows with each round and each transfer, so two nodes cannot keep a hint alive between them.
	Age uint32 `cbor:"2,keyasint"`
}

// Options configures a Service.
type Options struct {
	JoinAddresses     []string
	IsSystemReachable func() bool
	// OnChange reports that the result of GetAddresses may have changed.
	OnChange func()
}

// Service is one node's part of the exchange. Its methods are thread-safe.
type Service struct {
	*nodeapi.Services
	options Options

	mutex sync.Mutex
	hints map[keyspace.NodeID]hint
	// refusals holds the last logged refusal of each address.
	refusals map[string]string
}

// Start registers the package's method and starts its task.
func Start(services *nodeapi.Services, options Options) *Service {
	s := &Service{Services: services, options: options, hints: map[keyspace.NodeID]hint{}, refusals: map[string]string{}}
	nodeapi.RegisterNodeMethod(s.Methods, exchangeHints, s.serveExchange)
	s.Scheduler.Go(s.runLoop)
	return s
}

// GetAddresses returns the addresses of state. While the system range is unreachable, hints take precedence.
func (s *Service) GetAddresses(state *system.State) map[keyspace.NodeID]string {
	addresses := state.GetAddresses()
	if !s.options.IsSystemReachable() {
		for id, known := range s.buildMessage().Hints {
			addresses[id] = known.Address
		}
	}
	return addresses
}

func (s *Service) runLoop() {
	for wasActive := true; ; {
		s.Scheduler.Sleep(max(roundInterval, time.Duration(len(s.Host.GetSystemState().Nodes))*intervalPerNode))
		s.expireHints()
		isActive := !s.options.IsSystemReachable()
		if isActive {
			s.startExchanges()
		}
		if isActive || wasActive {
			s.options.OnChange()
		}
		wasActive = isActive
	}
}

func (s *Service) expireHints() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, known := range s.hints {
		if s.hints[id] = (hint{known.Address, known.Age + 1}); known.Age >= maxHintAge {
			delete(s.hints, id)
		}
	}
}

// startExchanges never calls an address from the system state, which in a copy of a cluster is the original's (I14).
func (s *Service) startExchanges() {
	request, addresses := s.buildMessage(), slices.Clone(s.options.JoinAddresses)
	for _, known := range request.Hints {
		addresses = append(addresses, known.Address)
	}
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == s.Address })
	for _, index := range s.Scheduler.Random().Perm(len(addresses))[:min(len(addresses), partnerCount)] {
		s.Scheduler.Go(func() {
			deadline := s.Scheduler.Now().Add(callTimeout)
			response, err := router.CallAddress(s.Router, exchangeHints, addresses[index], request, deadline)
			if err != nil {
				s.reportRefusal(addresses[index], err)
				return
			}
			if s.mergeHints(response.Hints); response.State != nil {
				s.Host.SetSystemState(response.State)
			}
			s.options.OnChange()
		})
	}
}

// reportRefusal logs, once, that the node at address is in another cluster or has an incompatible release.
func (s *Service) reportRefusal(address string, err error) {
	if kv.GetStatus(err) != kv.StatusFailed {
		return
	}
	s.mutex.Lock()
	isNew := s.refusals[address] != err.Error()
	s.refusals[address] = err.Error()
	s.mutex.Unlock()
	if isNew {
		s.Logger.Error("another node refuses this one; check --join and --data-dir", "peer_address", address, "error", err)
	}
}

func (s *Service) serveExchange(request message) (message, error) {
	if request.ClusterID != s.ClusterID {
		return message{}, kv.NewError(kv.StatusFailed,
			"the node is in cluster %s, not %s", s.ClusterID, request.ClusterID)
	}
	if err := s.ActiveVersion.CheckSender("the caller", request.ClusterVersion, request.NewestClusterVersion); err != nil {
		return message{}, err
	}
	s.mergeHints(request.Hints)
	response := s.buildMessage()
	if state := s.Host.GetSystemState(); state.Version > request.SystemVersion {
		response.State = state
	}
	return response, nil
}

func (s *Service) buildMessage() message {
	s.mutex.Lock()
	hints := maps.Clone(s.hints)
	s.mutex.Unlock()
	hints[s.NodeID] = hint{Address: s.Address}
	return message{
		ClusterID: s.ClusterID, ClusterVersion: s.ActiveVersion.GetVersion(), NewestClusterVersion: version.Cluster, Hints: hints,
		SystemVersion: s.Host.GetSystemState().Version,
	}
}

func (s *Service) mergeHints(hints map[keyspace.NodeID]hint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, received := range hints {
		if known, isKnown := s.hints[id]; received.Age < maxHintAge && (!isKnown || received.Age < known.Age) {
			s.hints[id] = hint{received.Address, received.Age + 1}
		}
	}
}
