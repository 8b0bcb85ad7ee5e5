package multiraft

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// A node fetches few chunks at once, and sizes them by the time that they take. On a slow link, more bytes in flight
// would only form a queue in which chunks and heartbeats time out.
const (
	maxChunkFetchCount = 4
	minChunkSize       = 16 << 10
	initialChunkSize   = 64 << 10
	// maxChunkDuration is below the silence after which a router counts a node as stalled.
	maxChunkDuration = 400 * time.Millisecond
)

// snapshotStream reads an offer's concatenated tables from its sender.
type snapshotStream struct {
	hostedReplica *hostedReplica
	offer         *raftSnapshotOffer
	chunk         []byte
	// size is the number of bytes that the receiver needs.
	offset, size int64
	chunkSize    int64
	paceChunk    func(byteCount int)
	// err keeps a failed transfer from being taken for a corrupt table.
	err error
}

func (t *snapshotStream) Read(buffer []byte) (int, error) {
	if len(t.chunk) == 0 && t.err == nil {
		t.chunk, t.err = t.fetchInTurn()
		if t.err == nil && len(t.chunk) == 0 {
			t.err = io.ErrUnexpectedEOF
		}
		t.paceChunk(len(t.chunk))
	}
	length := copy(buffer, t.chunk)
	t.chunk, t.offset = t.chunk[length:], t.offset+int64(length)
	return length, t.err
}

// skipBytes advances the stream without fetching.
func (t *snapshotStream) skipBytes(byteCount int64) {
	t.chunk, t.offset = t.chunk[min(byteCount, int64(len(t.chunk))):], t.offset+byteCount
}

// fetchInTurn fetches a chunk under one of the node's permits, and sets the size of the next.
func (t *snapshotStream) fetchInTurn() ([]byte, error) {
	m, offer := t.hostedReplica.worker.manager, t.offer
	// Requests wait for a required snapshot and for the system range, and overflow tables may wait for the bucket.
	if !offer.IsRequired && t.hostedReplica.rangeID != keyspace.SystemRangeID && !engine.HasOverflowTable(offer.Hot.References) {
		m.chunkPermits.Acquire(1, time.Time{})
		defer m.chunkPermits.Release(1)
	}
	// The round trip does not depend on the chunk's size, so only the time beyond it counts.
	startTime := m.Scheduler.Now().Add(m.peers.GetBaseRoundTrip(offer.From))
	chunk, err := t.fetchChunk()
	if duration := m.Scheduler.Now().Sub(startTime); duration > maxChunkDuration {
		t.chunkSize = max(min(t.chunkSize, int64(len(chunk)))/2, minChunkSize)
	} else if duration < maxChunkDuration/2 && int64(len(chunk)) == t.chunkSize {
		t.chunkSize *= 2
	}
	return chunk, err
}

// fetchChunk fails before the chunk's timeout if the sender is suspected or the snapshot is obsolete. The transfer
// holds space or a permit that the next leader's snapshot needs, and may keep the node at its disk limit.
func (t *snapshotStream) fetchChunk() ([]byte, error) {
	m, offer := t.hostedReplica.worker.manager, t.offer
	request, deadline := snapshotChunkRequest{ID: offer.ID, Offset: t.offset, MaxLength: min(t.chunkSize, t.size-t.offset)}, m.getDeadline(offer.getChunkTimeout())
	chunk := sched.NewFuture[[]byte](m.Scheduler)
	m.Scheduler.Go(func() { chunk.Resolve(router.CallNode(m.Router, readSnapshotMethod, offer.From, request, deadline)) })
	for {
		if _, _ = chunk.Wait(m.getDeadline(m.Tuning.MaintenanceInterval)); chunk.IsResolved() {
			return chunk.Wait(deadline)
		}
		if !m.IsNodeAlive(offer.From) {
			return nil, fmt.Errorf("node %d, which sends the snapshot, is suspected", offer.From)
		}
		if offer.Backfill != nil {
			continue
		}
		var err error
		t.hostedReplica.runWithReplica(func(r *replica.Replica) { err = r.CheckSnapshot(offer.Applied, offer.State) })
		if errors.Is(err, replica.ErrSnapshotUnneeded) {
			return nil, err
		}
	}
}
