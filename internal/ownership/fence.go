package ownership

import (
	"bytes"
	"errors"
	"math"
	"time"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/system"
)

const (
	// recordTimeout is how long the bucket must fail to return the owner record before it counts as unavailable.
	recordTimeout       = 2 * time.Second
	minRecordRetryDelay = 10 * time.Millisecond
	maxRecordRetryDelay = 250 * time.Millisecond
)

var errDamagedRecord = errors.New("the stored object is damaged")

// fetchRecord bypasses the object client, whose limiter and breaker can fail a request to an available bucket.
func (g *Guard) fetchRecord(timeout time.Duration) (record ownerRecord, _ error) {
	scheduler, name := g.options.Scheduler, GetObjectName(g.options.GetSystemState().ClusterID)
	startTime := scheduler.Now()
	var previous *[]byte
	for delay := minRecordRetryDelay; ; delay = min(2*delay, maxRecordRetryDelay) {
		now := scheduler.Now()
		data, err := g.options.ObjectStore.Get(name, 0, -1, now.Add(timeout-now.Sub(startTime).Abs()))
		if err == nil {
			record, err = decodeRecord(data)
			// Two equal bodies were not damaged in transit.
			if objstore.IsDamage(err) && previous != nil && bytes.Equal(data, *previous) {
				return ownerRecord{}, errDamagedRecord
			}
			previous = &data
		}
		if err == nil || errors.Is(err, objstore.ErrNotFound) || scheduler.Now().Sub(startTime).Abs()+delay >= timeout {
			return record, err
		}
		scheduler.Sleep(delay)
	}
}

// FindSuccessor returns the cluster that has fenced clusterID, or zero.
func FindSuccessor(
	objects *objstore.Client, clusterID keyspace.ClusterID, deadline time.Time,
) (keyspace.ClusterID, error) {
	record, err := readStoredRecord(objects, clusterID, deadline)
	return record.Successor, err
}

// readStoredRecord returns the zero record for an object that is absent or damaged.
func readStoredRecord(objects *objstore.Client, clusterID keyspace.ClusterID, deadline time.Time) (ownerRecord, error) {
	data, err := objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityUpload, Name: GetObjectName(clusterID), Length: -1, Verify: verifyChecksum,
	}, deadline)
	if objstore.IsDamage(err) {
		return ownerRecord{}, nil
	} else if err != nil {
		return ownerRecord{}, err
	}
	return decodeRecord(data)
}

// FenceCluster stores a token that is foreign to every history of clusterID, which then deletes nothing and stops.
// It returns the cluster that has fenced it first, which need not be successor.
func FenceCluster(
	objects *objstore.Client, clusterID, successor keyspace.ClusterID, deadline time.Time,
) (keyspace.ClusterID, error) {
	name := GetObjectName(clusterID)
	fence := encodeRecord(ownerRecord{Token: system.OwnerToken{Sequence: math.MaxUint64}, Successor: successor})
	for {
		// The version is read first, so a record that is replaced in between fails the conditional put.
		attributes, err := objects.GetAttributes(objstore.PriorityUpload, name, deadline)
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return keyspace.ClusterID{}, err
		}
		if stored, err := FindSuccessor(objects, clusterID, deadline); err != nil || stored != (keyspace.ClusterID{}) {
			return stored, err
		}
		err = objects.PutIfVersion(objstore.PriorityUpload, name, fence, attributes.Version, deadline)
		if err != nil && !errors.Is(err, objstore.ErrConflict) {
			return keyspace.ClusterID{}, err
		}
	}
}
