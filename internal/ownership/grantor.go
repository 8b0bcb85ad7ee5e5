package ownership

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/system"
)

// maxRecordAge is the age of the leader's last read of the owner record at which it no longer waits for a renewal of
// the token to make the next one.
const maxRecordAge = renewalInterval + 2*tickInterval

type leaseRequest struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	// Position is the result of Peers.EncodePosition.
	Position []byte `cbor:"2,keyasint,omitempty"`
}

type leaseGrant struct {
	// Age is the time since the leader found no foreign token in the bucket, or found the bucket unavailable.
	Age      time.Duration `cbor:"1,keyasint,omitempty"`
	IsLost   bool          `cbor:"2,keyasint,omitempty"`
	IsForked bool          `cbor:"3,keyasint,omitempty"`
}

func (r *renewer) serveGrantLease(target nodeapi.RangeTarget, request leaseRequest) (leaseGrant, error) {
	if err := checkSystemRange(target); err != nil {
		return leaseGrant{}, err
	}
	state := target.State.System
	grant := leaseGrant{
		Age: r.recordCheck.getAge(r.Scheduler.Now()), IsLost: state.IsLost(request.NodeID),
		IsForked: state.Ownership.IsForked || r.foreign.Load() != nil,
	}
	if grant.Age >= maxRecordAge {
		r.checkSignal.Notify()
	}
	if request.Position != nil {
		r.positions.addPosition(request.NodeID, request.Position)
	}
	return grant, nil
}

// runRecordChecks keeps leases available while renewals of the token fail or are slow. The majority of the system
// range is the only evidence during an outage of the bucket (P5).
func (r *renewer) runRecordChecks() {
	for ; ; r.checkSignal.Wait(time.Time{}) {
		startTime := r.Scheduler.Now()
		replica, isFound := r.Host.GetReplica(keyspace.SystemRangeID)
		if !isFound || r.recordCheck.getAge(startTime) < maxRecordAge {
			continue
		}
		if record, err := r.guard.fetchRecord(recordTimeout); err != nil {
			r.recordCheck.advanceTo(startTime, r.Scheduler.Now())
		} else {
			// After an error, the next request for a lease repeats the check.
			_, _ = r.compareWithHistory(&record, replica.State.System.Ownership, startTime)
		}
	}
}

// positionTable holds the positions that nodes have reported since the last record was built. It is thread-safe.
type positionTable struct {
	mutex    sync.Mutex
	reported map[keyspace.NodeID][]byte
}

func (t *positionTable) addPosition(nodeID keyspace.NodeID, position []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reported == nil {
		t.reported = map[keyspace.NodeID][]byte{}
	}
	t.reported[nodeID] = position
}

// takePositions returns the newest position of each member of state. stored may be nil.
func (t *positionTable) takePositions(state *system.State, stored *ownerRecord) map[keyspace.NodeID][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	positions := map[keyspace.NodeID][]byte{}
	for _, node := range state.Nodes {
		position := t.reported[node.ID]
		if position == nil && stored != nil {
			position = stored.Positions[node.ID]
		}
		if position != nil {
			positions[node.ID] = position
		}
	}
	clear(t.reported)
	return positions
}
