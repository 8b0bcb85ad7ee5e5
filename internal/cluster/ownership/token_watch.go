package ownership

import (
	"fmt"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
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
	// ClaimCounts has the number of times that each node has stored or renewed a claim, which yields a write lease too.
	ClaimCounts map[keyspace.NodeID]int `cbor:"6,keyasint,omitempty"`
	// IsUnowned is set if no leader has stored a token since the record was absent.
	IsUnowned bool `cbor:"7,keyasint,omitempty"`
	// SystemTerm is set, by the command, if the system range has survived.
	SystemTerm keyspace.Term `cbor:"8,keyasint,omitempty"`
}

// CheckUnchanged fails if the record has been replaced since previous, or one of lostNodes has stored a claim.
func (o TokenObservation) CheckUnchanged(previous TokenObservation, lostNodes []keyspace.NodeID) error {
	if o.Token != previous.Token || o.Version != previous.Version {
		return fmt.Errorf("the system range has a running leader, node %d at %q; repair the network instead", o.NodeID, o.Address)
	}
	for _, nodeID := range lostNodes {
		if o.ClaimCounts[nodeID] != previous.ClaimCounts[nodeID] {
			return fmt.Errorf("node %d has restarted or still leads a range, and may have acknowledged writes; repair the network instead, or stop that node", nodeID)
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
	record, attributes, err := readVersionedRecord(services, deadline)
	if err != nil {
		return TokenObservation{}, err
	}
	claimCounts, err := countClaims(newRecoverySource(services.Objects, deadline), services.ClusterID)
	if err != nil {
		return TokenObservation{}, err
	}
	current := newObservation(&record, attributes.Version, claimCounts)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.firstTime.IsZero() || current.CheckUnchanged(w.first, lostNodes) != nil {
		w.first, w.firstTime = current, services.Scheduler.Now()
	}
	current.RemainingWait = max(0, maxRenewalGap-startTime.Sub(w.firstTime))
	return current, nil
}

// replaceObservation keeps this node's own fence from restarting the wait of a repeated command.
func (w *TokenWatch) replaceObservation(watched, fenced TokenObservation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if watched.CheckUnchanged(w.first, nil) == nil {
		w.first.Token, w.first.Version = fenced.Token, fenced.Version
	}
}

func newObservation(record *ownerRecord, version objstore.Version, claimCounts map[keyspace.NodeID]int) TokenObservation {
	return TokenObservation{
		Token: record.Token, Version: version, NodeID: record.NodeID, Address: record.Address,
		ClaimCounts: claimCounts, IsUnowned: record.IsUnowned,
	}
}

// readVersionedRecord reads the version first, so a record that is replaced in between fails a conditional put.
func readVersionedRecord(services *nodeapi.Services, deadline time.Time) (ownerRecord, objstore.Attributes, error) {
	attributes, err := services.Objects.GetAttributes(objstore.PriorityUpload, GetObjectName(services.ClusterID), deadline)
	if ignoreNotFound(err) != nil {
		return ownerRecord{}, attributes, err
	}
	record, err := readOwnRecord(services, deadline)
	return record, attributes, err
}

// countClaims returns TokenObservation.ClaimCounts. A claim has one byte for each time that it was stored.
func countClaims(source recordSource, clusterID keyspace.ClusterID) (map[keyspace.NodeID]int, error) {
	counts, prefix := map[keyspace.NodeID]int{}, getClaimPrefix(clusterID)
	objects, err := listObjects(source, prefix)
	for _, object := range objects {
		var c claim
		if _, err := fmt.Sscanf(object.Name, prefix+claimFormat, &c.nodeID, &c.startCount, &c.tokenSequence); err == nil {
			counts[c.nodeID] += max(int(object.Size), 1)
		}
	}
	return counts, err
}
