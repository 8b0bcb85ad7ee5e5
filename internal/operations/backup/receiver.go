package backup

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// transferIdleTimeout frees the buffer of a client that has disconnected.
const transferIdleTimeout = 10 * time.Second

// objectHeader describes an object that a restore sends.
type objectHeader struct {
	Restore  system.Restore    `cbor:"1,keyasint"`
	Object   manifest.ObjectID `cbor:"2,keyasint"`
	Size     int64             `cbor:"3,keyasint"`
	Checksum uint32            `cbor:"4,keyasint"`
}

// writeRequest carries one chunk. The first request has no Data, so a refusal for lack of memory costs no bandwidth.
type writeRequest struct {
	Header objectHeader `cbor:"1,keyasint"`
	Offset int64        `cbor:"2,keyasint,omitempty"`
	Data   []byte       `cbor:"3,keyasint,omitempty"`
}

type writeResponse struct {
	// NextOffset is the offset of the chunk that this node needs. It is the object's size only once the object is in the bucket.
	NextOffset int64 `cbor:"1,keyasint"`
}

// objectReceiver assembles objects in memory, since one can exceed a frame and is stored with a single PUT.
type objectReceiver struct {
	service
	// maxBufferedBytes bounds all transfers together, except that one is always admitted.
	maxBufferedBytes int64

	mutex         sync.Mutex
	transfers     map[manifest.ObjectID]*transfer
	bufferedBytes int64
}

type transfer struct {
	header   objectHeader
	data     []byte
	progress sched.Signal
	// stored resolves when the transfer has ended, for any reason.
	stored *sched.Future[kv.Empty]
}

func (r *objectReceiver) serveWriteObject(_ nodeapi.RangeTarget, request writeRequest) (writeResponse, error) {
	header := request.Header
	if header.Size < 1 || header.Size > maxObjectSize || int64(len(request.Data)) > header.Size-request.Offset {
		return writeResponse{}, kv.NewError(kv.StatusInvalid, "a chunk of %d bytes at offset %d does not fit an object of %d bytes, or that size is not 1 to %d",
			len(request.Data), request.Offset, header.Size, maxObjectSize)
	}
	current, receivedBytes, err := r.appendChunk(request)
	if err == nil && receivedBytes == header.Size {
		_, err = current.stored.Wait(time.Time{})
	}
	return writeResponse{NextOffset: receivedBytes}, err
}

// appendChunk ignores a chunk that is not the next one, as after a retry or a change of leader.
func (r *objectReceiver) appendChunk(request writeRequest) (current *transfer, receivedBytes int64, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	header := request.Header
	if current = r.transfers[header.Object]; current == nil && (r.bufferedBytes == 0 || r.bufferedBytes+header.Size <= r.maxBufferedBytes) {
		current = &transfer{header: header, data: make([]byte, 0, header.Size), progress: r.Scheduler.NewSignal(), stored: sched.NewFuture[kv.Empty](r.Scheduler)}
		r.transfers[header.Object], r.bufferedBytes = current, r.bufferedBytes+header.Size
		r.Scheduler.Go(func() { r.runTransfer(current) })
	}
	if current == nil || current.header != header {
		return nil, 0, kv.NewError(kv.StatusRetry, "node %d is receiving %d bytes of other objects", r.NodeID, r.bufferedBytes)
	}
	if request.Offset == int64(len(current.data)) {
		current.data = append(current.data, request.Data...)
	}
	current.progress.Notify()
	return current, int64(len(current.data)), nil
}

func (r *objectReceiver) runTransfer(current *transfer) {
	err := kv.NewError(kv.StatusRetry, "object %s received no chunk for %s", current.header.Object, transferIdleTimeout)
	for current.progress.Wait(r.Scheduler.Now().Add(transferIdleTimeout)) {
		r.mutex.Lock()
		data := current.data
		r.mutex.Unlock()
		if int64(len(data)) == current.header.Size {
			err = r.storeObject(current.header, data)
			break
		}
	}
	r.mutex.Lock()
	delete(r.transfers, current.header.Object)
	r.bufferedBytes -= current.header.Size
	r.mutex.Unlock()
	current.stored.Resolve(kv.Empty{}, err)
}

func (r *objectReceiver) storeObject(header objectHeader, data []byte) error {
	if checksum := codec.ComputeChecksum(data); checksum != header.Checksum {
		return kv.NewError(kv.StatusInvalid, "object %s has checksum %08x, expected %08x",
			header.Object, checksum, header.Checksum)
	}
	return r.storeRestoredObject(header.Restore, header.Object, data)
}
