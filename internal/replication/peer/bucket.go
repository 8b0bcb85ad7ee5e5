package peer

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The bucket holds two kinds of evidence against a disk under the prefix of each node, beside the records of shutdowns.
//
// A boot object's name is its whole content, so neither a truncated upload nor one that lands late can hide a boot.
//
// A witness object holds the last position of the node that another node, or the node itself, saw while one of its peers was down.
// It exposes a rollback within one boot after that witness has gone down too. It is overwritten, so it may be stale but is never wrong.
const (
	bootNumberFormat = "boot-%010d-"
	bootNameFormat   = bootNumberFormat + "%016x"
	// A move object precedes the boot object of a data directory that runs at a new location.
	moveNameFormat    = "move-%010d-%016x"
	witnessNamePrefix = "witness-"
	witnessObjectSize = envelopeSize + positionSize

	bucketRequestTimeout = 5 * time.Second
	// republishTimeouts is the interval between a node's records of itself while a peer is down, in suspicion timeouts.
	republishTimeouts = 20
	// maxRetryTimeouts bounds the delay between attempts while the bucket is down, in suspicion timeouts.
	maxRetryTimeouts = 4
)

func (m *Manager) formatPrefix(id keyspace.NodeID) string {
	return formatNodePrefix(m.options.ClusterID, id)
}

func formatNodePrefix(clusterID keyspace.ClusterID, id keyspace.NodeID) string {
	return fmt.Sprintf("nodes/%s/%d/", clusterID, id)
}

func (m *Manager) getBucketDeadline() time.Time {
	return m.options.Scheduler.Now().Add(bucketRequestTimeout)
}

// moveCheckHeartbeats spaces the listings of watchMovesUntilOwner. An ordinary start ends before the first.
const moveCheckHeartbeats = 100

// runBucketRecords writes nothing until the existing records are verified, so that a restored copy cannot replace them.
func (m *Manager) runBucketRecords() {
	if !m.recordBoot() {
		return
	}
	var published position
	for m.retryBucketOperation("write witness records to the bucket", func() error { return m.publishRecords(&published) }) {
		m.publishSignal.Wait(m.options.Scheduler.Now().Add(republishTimeouts * m.options.SuspicionTimeout))
		m.waitUntilOwner()
	}
}

// retryBucketOperation reports false if the node is retired first.
func (m *Manager) retryBucketOperation(description string, operation func() error) bool {
	for attempt, delay := 0, m.options.HeartbeatInterval; !m.isRetired.Load(); attempt++ {
		err := operation()
		switch {
		case err == nil:
			return true
		case errors.Is(err, ErrRolledBack):
			m.retireNode(err)
		case attempt == 0:
			m.options.Logger.Warn("cannot "+description+"; retrying", "error", err)
		}
		m.options.Scheduler.Sleep(delay/2 + time.Duration(m.options.Scheduler.Random().Int64N(int64(delay))))
		delay = min(2*delay, maxRetryTimeouts*m.options.SuspicionTimeout)
	}
	return false
}

// recordBoot verifies the node's records and adds this boot. It reports false if the node is retired.
// Each request is retried by itself: a node has a record from every peer that ever suspected it, and on a failing bucket they never all succeed in a row.
func (m *Manager) recordBoot() bool {
	prefix := m.formatPrefix(m.options.NodeID)
	objects, mayContinue := m.listOwnRecords(prefix)
	if !mayContinue {
		return false
	}
	var records shutdownRecords
	for _, object := range objects {
		if err := records.addName(strings.TrimPrefix(object.Name, prefix), m.history); err != nil {
			m.retireNode(err)
			return false
		}
	}
	m.machine.isRevoked.Store(new(records.foreignNumber > records.recordedNumber))
	for _, object := range objects {
		verify := func() error { return m.verifyRecord(object, prefix) }
		if !m.retryBucketOperation("verify this node's records in the bucket", verify) {
			return false
		}
	}
	if !m.resumeAfterShutdown(records) {
		return false
	}
	if !m.watchMovesUntilOwner(prefix) {
		return false
	}
	isRecorded := m.retryBucketOperation("record this boot in the bucket", func() error {
		if m.options.IsMoved {
			if err := m.putName(fmt.Sprintf(moveNameFormat, m.boot.Number, m.boot.ID), m.getBucketDeadline()); err != nil {
				return err
			}
		}
		return m.putName(fmt.Sprintf(bootNameFormat, m.boot.Number, m.boot.ID), m.getBucketDeadline())
	})
	if isRecorded {
		m.clearStaleStop()
	}
	return isRecorded
}

// listOwnRecords stops the node if a copy of its directory has continued elsewhere. mayContinue is false for a retired node.
func (m *Manager) listOwnRecords(prefix string) (objects []objstore.ObjectInfo, mayContinue bool) {
	for token, isListed := "", false; !isListed; isListed = token == "" {
		isDone := m.retryBucketOperation("list this node's records in the bucket", func() error {
			page, nextToken, err := m.options.ObjectStore.List(prefix, token, m.getBucketDeadline())
			if err == nil {
				objects, token = append(objects, page...), nextToken
			}
			return err
		})
		if !isDone {
			return nil, false
		}
	}
	if err := m.checkMoves(objects, prefix); err != nil {
		m.isRetired.Store(true)
		m.options.OnDisplaced(err)
		return nil, false
	}
	return objects, true
}

// watchMovesUntilOwner is waitUntilOwner, and reports false if the node is retired first. An old directory never
// becomes an owner, and its copy can store the record of its move after this node's first listing.
func (m *Manager) watchMovesUntilOwner(prefix string) bool {
	for pollCount := 1; m.options.IsOwner != nil && !m.options.IsOwner(); pollCount++ {
		m.options.Scheduler.Sleep(m.options.HeartbeatInterval)
		if m.options.IsMoved || pollCount%moveCheckHeartbeats != 0 {
			continue
		}
		if _, mayContinue := m.listOwnRecords(prefix); !mayContinue {
			return false
		}
	}
	return true
}

// checkMoves fails if this directory has stayed where it was, and a copy of it has continued at another location.
func (m *Manager) checkMoves(objects []objstore.ObjectInfo, prefix string) error {
	if m.options.IsMoved || m.options.OnDisplaced == nil {
		return nil
	}
	for _, object := range objects {
		var moved boot
		_, err := fmt.Sscanf(object.Name, prefix+moveNameFormat, &moved.Number, &moved.ID)
		if err == nil && !m.history.containsBoot(moved) {
			return fmt.Errorf("object %q records that node %d has continued at another location", object.Name, m.options.NodeID)
		}
	}
	return nil
}

func (m *Manager) verifyRecord(object objstore.ObjectInfo, prefix string) error {
	seen, err := m.readRecord(object, strings.TrimPrefix(object.Name, prefix))
	if err != nil {
		return fmt.Errorf("read object %q: %w", object.Name, err)
	}
	return m.history.verifyPosition(seen, fmt.Sprintf("object %q", object.Name))
}

// readRecord returns the zero position for an object that holds no evidence, such as a truncated upload.
func (m *Manager) readRecord(object objstore.ObjectInfo, baseName string) (position, error) {
	var seen boot
	if _, err := fmt.Sscanf(baseName, bootNameFormat, &seen.Number, &seen.ID); err == nil {
		return position{Boot: seen}, nil
	}
	if !strings.HasPrefix(baseName, witnessNamePrefix) || object.Size != witnessObjectSize {
		return position{}, nil
	}
	body, err := objstore.ReadOnce(m.options.ObjectStore, object.Name, m.getBucketDeadline())
	if err != nil {
		return position{}, err
	}
	if body.GetSize() != witnessObjectSize {
		// A truncated upload can have replaced the object since it was listed, and no retry would then succeed.
		attributes, err := m.options.ObjectStore.GetAttributes(object.Name, m.getBucketDeadline())
		if err == nil && attributes.Size == witnessObjectSize {
			err = fmt.Errorf("the body has %d of %d bytes", body.GetSize(), attributes.Size)
		}
		return position{}, err
	}
	var witnessed position
	err = body.Verify(func(data []byte) (err error) {
		witnessed, err = decodeWitnessObject(data)
		return err
	})
	return witnessed, err
}

// WasSuspected reports whether the bucket shows that another node has suspected this one since its start.
func (m *Manager) WasSuspected() (bool, error) {
	prefix, ownName := m.formatPrefix(m.options.NodeID), fmt.Sprint(witnessNamePrefix, m.options.NodeID)
	for token, isListed := "", false; !isListed; isListed = token == "" {
		objects, nextToken, err := m.options.ObjectStore.List(prefix+witnessNamePrefix, token, m.getBucketDeadline())
		if token = nextToken; err != nil {
			return false, err
		}
		for _, object := range objects {
			if baseName := strings.TrimPrefix(object.Name, prefix); baseName != ownName {
				// A truncated record has no boot, and may be recent.
				if seen, err := m.readRecord(object, baseName); err != nil || seen.Boot == m.boot || seen == (position{}) {
					return true, err
				}
			}
		}
	}
	return false, nil
}

func encodeWitnessObject(seen position) []byte {
	return sealEnvelope(appendPosition(make([]byte, envelopeSize, witnessObjectSize), seen), nil)
}

func decodeWitnessObject(data []byte) (position, error) {
	body, err := openEnvelope(data)
	if err != nil {
		return position{}, err
	}
	reader := codec.NewReader(body)
	seen := readPosition(&reader)
	return seen, reader.GetError()
}

// publishRecords writes the records of all suspected peers. It also writes this node's own position then, since it has lost a witness.
// Only runBucketRecords accesses the published positions.
func (m *Manager) publishRecords(ownPublished *position) error {
	isDegraded := false
	for _, peer := range m.listPeers() {
		m.mutex.Lock()
		witnessed, isDown := peer.witnessed, peer.sharesRange && peer.isSuspected.Load()
		if peer.isProvisional {
			// An object would retire the peer.
			witnessed = peer.published
		}
		m.mutex.Unlock()
		if isDown {
			isDegraded = true
			if err := m.publishRecord(peer.id, witnessed, &peer.published); err != nil {
				return err
			}
		}
	}
	if !isDegraded {
		return nil
	}
	return m.publishRecord(m.options.NodeID, m.getPosition(), ownPublished)
}

func (m *Manager) publishRecord(subject keyspace.NodeID, seen position, published *position) error {
	if seen == *published {
		return nil
	}
	name := fmt.Sprintf("%s%s%d", m.formatPrefix(subject), witnessNamePrefix, m.options.NodeID)
	if err := m.options.ObjectStore.Put(name, encodeWitnessObject(seen), m.getBucketDeadline()); err != nil {
		return err
	}
	*published = seen
	return nil
}
