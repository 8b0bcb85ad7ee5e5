package ownership

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/system"
)

const (
	// maxRenewalRequestCount counts a HEAD, a PUT, and the GET that a store without checksums needs.
	maxRenewalRequestCount = 3
	// maxRenewalGap is the longest time between two tokens of a leader on a slow bucket: an attempt fails at its last
	// request, and each request of the next one takes its whole timeout.
	maxRenewalGap = renewalInterval + tickInterval + maxRenewalRequestCount*(firstTimeout+retryTimeout)
)

// TokenObservation describes the owner record. Version also changes with a renewal whose PUT was truncated.
type TokenObservation struct {
	Token   system.OwnerToken `cbor:"1,keyasint"`
	Version objstore.Version  `cbor:"2,keyasint"`
	NodeID  keyspace.NodeID   `cbor:"3,keyasint"`
	Address string            `cbor:"4,keyasint"`
	// RemainingWait is how much longer the record must stay unchanged to show that no leader renews it.
	RemainingWait time.Duration `cbor:"5,keyasint"`
	// ClaimCounts has the number of each node's claims on Token. A restarted node serves before any renewal, but after its claim.
	ClaimCounts map[keyspace.NodeID]int `cbor:"6,keyasint,omitempty"`
}

// CheckUnchanged fails if the record has been replaced since previous, or one of lostNodes has stored a claim.
func (o TokenObservation) CheckUnchanged(previous TokenObservation, lostNodes []keyspace.NodeID) error {
	if o.Token != previous.Token || o.Version != previous.Version {
		return fmt.Errorf("the system range has a running leader, node %d at %q; repair the network instead", o.NodeID, o.Address)
	}
	for _, nodeID := range lostNodes {
		if o.ClaimCounts[nodeID] > previous.ClaimCounts[nodeID] {
			return fmt.Errorf("node %d has restarted and may have acknowledged writes; repair the network instead, or stop that node", nodeID)
		}
	}
	return nil
}

// TokenWatch remembers since when the owner record is unchanged, so that a dry run or an interrupted command counts
// towards the wait of the next. It is thread-safe.
type TokenWatch struct {
	mutex sync.Mutex
	first TokenObservation
	// firstTime follows the read of first.
	firstTime time.Time
}

// ObserveToken reads the owner record and its claims. It fails if the cluster is fenced.
func (w *TokenWatch) ObserveToken(services *nodeapi.Services, lostNodes []keyspace.NodeID, deadline time.Time) (TokenObservation, error) {
	startTime := services.Scheduler.Now()
	attributes, err := services.Objects.GetAttributes(objstore.PriorityUpload, GetObjectName(services.ClusterID), deadline)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return TokenObservation{}, err
	}
	record, err := readOwnRecord(services, deadline)
	if err != nil {
		return TokenObservation{}, err
	}
	current := TokenObservation{Token: record.Token, Version: attributes.Version, NodeID: record.NodeID, Address: record.Address}
	source := clientSource{services.Objects, objstore.PriorityUpload, func() time.Time { return deadline }}
	claims, err := listClaims(source, services.ClusterID, "")
	if err != nil {
		return TokenObservation{}, err
	}
	current.ClaimCounts = map[keyspace.NodeID]int{}
	for _, c := range claims {
		if c.tokenSequence == record.Token.Sequence {
			current.ClaimCounts[c.nodeID]++
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.firstTime.IsZero() || current.CheckUnchanged(w.first, lostNodes) != nil {
		w.first, w.firstTime = current, services.Scheduler.Now()
	}
	current.RemainingWait = max(0, maxRenewalGap-startTime.Sub(w.firstTime))
	return current, nil
}
