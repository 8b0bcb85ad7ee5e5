package cold

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/blockcache"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const (
	// peerTimeout bounds the copies of one round from one node.
	peerTimeout = 2 * time.Second
	// copyBatchSize keeps a copy from holding up the forwarded requests that share its stream.
	copyBatchSize = 512 << 10
	// maxCopySize bounds a response. A larger extent is never copied between nodes.
	maxCopySize = 4 << 20
)

var (
	// announceBlocks tells a follower which blocks the sender has hit. It returns when the follower has copied them.
	announceBlocks = kv.NewCommand[announcement, kv.Empty](
		"cold.announce_blocks", kv.ForNodes, kv.AuditName, kv.NoFence("it only fills a cache"), kv.MetadataMemory)
	// copyCached returns a value per key, which is empty if the node has not cached it. It never reads the bucket.
	copyCached = kv.NewQuery[copyRequest, copiedValues](
		"cold.copy_cached", kv.ForNodes,
		kv.OwnMemoryLimit("the requesting node asks for one bounded batch of cached blocks at a time"))
)

// cachedExtent is a block or a table's metadata.
type cachedExtent struct {
	Key      blockcache.Key `cbor:"1,keyasint"`
	Length   int64          `cbor:"2,keyasint"`
	Checksum uint32         `cbor:"3,keyasint"`
	// table is set instead of Checksum for metadata, which is never announced.
	table *manifest.Table
}

func (e cachedExtent) hasContent(data []byte) bool {
	if e.table != nil {
		return verifyMetadata(e.table, data) == nil
	}
	return int64(len(data)) == e.Length && codec.ComputeChecksum(data) == e.Checksum
}

type announcement struct {
	Sender keyspace.NodeID `cbor:"1,keyasint"`
	// Blocks lists the most hit first.
	Blocks []cachedExtent `cbor:"2,keyasint"`
}

type copyRequest struct {
	IsMetadata bool             `cbor:"1,keyasint"`
	Keys       []blockcache.Key `cbor:"2,keyasint"`
}

type copiedValues [][]byte

// UnmarshalCBOR decodes into memory that RecycleMemory frees.
func (v *copiedValues) UnmarshalCBOR(data []byte) error {
	var values []pooledBytes
	err := codec.Unmarshal(data, &values)
	*v = make(copiedValues, len(values))
	for i := range values {
		(*v)[i] = values[i].data
	}
	return err
}

type pooledBytes struct{ data []byte }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *pooledBytes) UnmarshalBinary(data []byte) error {
	b.data = bytepool.Clone(data)
	return nil
}

// RecycleMemory implements nodeapi.RecyclableResponse.
func (v copiedValues) RecycleMemory() {
	for _, value := range v {
		bytepool.Recycle(value)
	}
}

// peerCaller calls the warming methods of other nodes.
type peerCaller interface {
	sendAnnouncement(nodeID keyspace.NodeID, request announcement, deadline time.Time) error
	requestCopy(nodeID keyspace.NodeID, request copyRequest, deadline time.Time) ([][]byte, error)
}

type routerCaller struct{ router *router.Router }

func (c routerCaller) sendAnnouncement(nodeID keyspace.NodeID, request announcement, deadline time.Time) error {
	_, err := router.CallNode(c.router, announceBlocks, nodeID, request, deadline)
	return err
}

func (c routerCaller) requestCopy(nodeID keyspace.NodeID, request copyRequest, deadline time.Time) ([][]byte, error) {
	return router.CallNode(c.router, copyCached, nodeID, request, deadline)
}

func (r *Reader) selectCache(isMetadata bool) *blockcache.Cache {
	if isMetadata {
		return r.metadataCache
	}
	return r.blockCache
}

func (r *Reader) handleCopy(request copyRequest) (copiedValues, error) {
	buffer := blockBuffers.Get().(*[]byte)
	defer blockBuffers.Put(buffer)
	values, size, yielder := make([][]byte, len(request.Keys)), 0, r.services.Scheduler.NewYielder()
	for i, key := range request.Keys {
		yielder.YieldIfDue()
		value, _ := r.selectCache(request.IsMetadata).GetInto(key, buffer)
		if size += len(value); size > maxCopySize {
			break
		}
		values[i] = bytepool.Clone(value)
	}
	return values, nil
}

// copyExtents caches those of the extents that the node has. A failure ends it early, since warming is only an optimization.
func (r *Reader) copyExtents(nodeID keyspace.NodeID, isMetadata bool, extents []cachedExtent) (copiedCount int, copiedBytes int64) {
	deadline := r.services.Scheduler.Now().Add(peerTimeout)
	for len(extents) > 0 {
		request := copyRequest{IsMetadata: isMetadata}
		var size int64
		for len(request.Keys) < len(extents) {
			next := extents[len(request.Keys)]
			if size += next.Length; size > copyBatchSize && len(request.Keys) > 0 {
				break
			}
			request.Keys = append(request.Keys, next.Key)
		}
		if !r.services.Admission.AwaitAllowanceUntil(admission.Maintenance, admission.EstimateTransfers(1, size), deadline) {
			break
		}
		values, err := r.peers.requestCopy(nodeID, request, deadline)
		if err != nil || len(values) != len(request.Keys) {
			r.services.Logger.Debug("copy from a peer's cold cache failed", "node", nodeID, "error", err)
			break
		}
		yielder := r.services.Scheduler.NewYielder()
		for i, value := range values {
			if yielder.YieldIfDue(); extents[i].hasContent(value) {
				r.selectCache(isMetadata).Put(extents[i].Key, value)
				copiedCount, copiedBytes = copiedCount+1, copiedBytes+extents[i].Length
			}
		}
		extents = extents[len(values):]
		copiedValues(values).RecycleMemory()
	}
	return copiedCount, copiedBytes
}
