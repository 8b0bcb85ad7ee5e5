package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/batching"
	"github.com/curlew-grid/tierkv/internal/base/bytepool"
	"github.com/curlew-grid/tierkv/internal/base/compression"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
)

const (
	dialTimeout = time.Second
	redialDelay = 50 * time.Millisecond
	// stallTimeout ends a connection that accepts no data. A new connection recovers from a partition sooner than TCP's retransmission backoff does.
	stallTimeout = 3 * time.Second
	// writeChunkBytes is how much must be written within stallTimeout.
	writeChunkBytes = 256 << 10
	// idleTimeout frees the connection and the buffers of an address that is no longer used.
	idleTimeout = time.Minute
)

// TCP is a Network with one outgoing connection per address. Frames that are queued during a write leave together in the next.
// Connections carry frames in one direction; SplitListener receives them.
type TCP struct {
	receiver      Receiver
	dialer        Dialer
	newTLSConfig  func() *tls.Config // nil without TLS
	context       context.Context
	cancel        context.CancelFunc
	tasks         sync.WaitGroup
	sentBytes     prometheus.Counter
	droppedFrames prometheus.Counter
	writeCount    prometheus.Counter

	getWriteInterval atomic.Pointer[func() time.Duration]

	// mutex is held for reading while a frame is queued, so that no frame enters a queue that is being removed.
	mutex         sync.RWMutex
	queues        map[string]*sendQueue
	maxQueueBytes int
}

// NewTCP returns a Network that reports failed connections to receiver.
// It uses mutual TLS unless newTLSConfig is nil, and calls newTLSConfig for each connection.
func NewTCP(receiver Receiver, newTLSConfig func() *tls.Config) *TCP {
	t := &TCP{
		receiver: receiver, dialer: Dialer{configureSocket: configureSocket}, newTLSConfig: newTLSConfig, queues: map[string]*sendQueue{},
		sentBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "tierkv_transport_sent_bytes_total", Help: "Bytes written to peer connections."}),
		writeCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tierkv_transport_writes_total", Help: "Writes to peer connections.",
		}),
		droppedFrames: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tierkv_transport_dropped_frames_total", Help: "Frames dropped because they were too large or a send queue was full.",
		}),
	}
	t.context, t.cancel = context.WithCancel(context.Background())
	t.LimitWrites(func() time.Duration { return 0 })
	return t
}

// LimitWrites makes getInterval the source of the least mean time between two small writes to one address.
// Urgent frames are not delayed.
func (t *TCP) LimitWrites(getInterval func() time.Duration) { t.getWriteInterval.Store(&getInterval) }

// FitQueues lowers the size of each queue to 1/32 of memoryLimit, and must precede the first Send. A queue exists twice while it is written.
func (t *TCP) FitQueues(memoryLimit int64) { t.maxQueueBytes = int(min(memoryLimit/32, maxQueueBytes)) }

// RegisterMetrics adds the Network's counters to metrics.
func (t *TCP) RegisterMetrics(metrics prometheus.Registerer) {
	metrics.MustRegister(t.sentBytes, t.droppedFrames, t.writeCount)
}

// Close drops all queued frames, closes the connections and waits for their goroutines.
func (t *TCP) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.tasks.Wait()
}

// Send implements Network.
func (t *TCP) Send(address string, header, payload []byte) {
	t.sendFrame(address, priorityNormal, header, payload)
}

// SendUrgent implements Network.
func (t *TCP) SendUrgent(address string, header, payload []byte) {
	t.sendFrame(address, priorityUrgent, header, payload)
}

func (t *TCP) sendFrame(address string, p priority, header, payload []byte) {
	t.mutex.RLock()
	if queue := t.queues[address]; queue != nil {
		t.queueFrame(queue, p, header, payload)
		t.mutex.RUnlock()
		return
	}
	t.mutex.RUnlock()

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.context.Err() != nil {
		return
	}
	queue := t.queues[address]
	if queue == nil {
		queue = &sendQueue{maxBytes: t.maxQueueBytes, isReady: make(chan struct{}, 1), needsRedial: make(chan struct{}, 1)}
		t.queues[address] = queue
		t.tasks.Go(func() { t.runSender(address, queue) })
	}
	t.queueFrame(queue, p, header, payload)
}

func (t *TCP) queueFrame(queue *sendQueue, p priority, header, payload []byte) {
	if !queue.addFrame(p, header, payload) {
		t.droppedFrames.Inc()
	}
}

// GetQueueDelay implements Network.
func (t *TCP) GetQueueDelay(address string) time.Duration {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if queue := t.queues[address]; queue != nil {
		return queue.getDelay()
	}
	return 0
}

// RedialAddress implements Network.
func (t *TCP) RedialAddress(address string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if queue := t.queues[address]; queue != nil {
		select {
		case queue.needsRedial <- struct{}{}:
		default:
		}
	}
}

// runSender connects whenever frames are queued, until the address is idle or the Network is closed.
func (t *TCP) runSender(address string, queue *sendQueue) {
	for {
		select {
		case <-t.context.Done():
			return
		case <-time.After(redialDelay):
			if t.removeIfEmpty(address, queue) {
				return
			}
		case <-queue.isReady:
		}
		if err := t.sendFrames(address, queue); err == nil || t.context.Err() != nil {
			continue
		}
		queue.dropRecords()
		t.receiver.HandleDisconnect(address)
		select {
		case <-t.context.Done():
		case <-time.After(redialDelay):
		}
	}
}

func (t *TCP) removeIfEmpty(address string, queue *sendQueue) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !queue.isEmpty() {
		return false
	}
	delete(t.queues, address)
	return true
}

// openSocket also satisfies an earlier RedialAddress.
func (t *TCP) openSocket(address string, queue *sendQueue) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(t.context, dialTimeout)
	defer cancel()
	socket, err := t.dialer.DialAddress(ctx, address)
	select {
	case <-queue.needsRedial:
	default:
	}
	return socket, err
}

// sendFrames serves one connection. It returns nil if the connection was idle, or after RedialAddress.
func (t *TCP) sendFrames(address string, queue *sendQueue) error {
	socket, err := t.openSocket(address, queue)
	if err != nil {
		return err
	}
	// Closing the TLS layer instead would wait for a stalled peer to accept an alert.
	defer socket.Close()
	defer context.AfterFunc(t.context, func() { socket.Close() })()
	connection, err := t.secureConnection(socket, address)
	if err != nil {
		return err
	}

	// The other side never writes, so a read returns only when the connection ends. That reports a killed process without waiting for a write to fail.
	isClosed := make(chan struct{})
	t.tasks.Go(func() {
		_, _ = connection.Read(make([]byte, 1))
		close(isClosed)
	})
	idleTicker := time.NewTicker(idleTimeout)
	defer idleTicker.Stop()

	if err := t.writeBytes(connection, []byte(preamble)); err != nil {
		return err
	}
	isCompressed := ShouldCompress(socket.RemoteAddr().String())
	var limiter batching.Limiter
	var backoff compression.Backoff
	pauseTimer := time.NewTimer(0)
	var urgent, taken, unwritten, compressed []byte
	for isIdle := false; ; {
		if len(unwritten) == 0 {
			taken = queue.takeRecords(priorityNormal, taken)
			unwritten = taken
		}
		urgent = queue.takeRecords(priorityUrgent, urgent)
		if len(urgent)+len(unwritten) > 0 {
			var chunk []byte
			if chunk, unwritten = splitRecords(unwritten, fullWriteBytes); isCompressed && len(chunk) >= minBlockBytes && backoff.ShouldCompress(len(chunk)) {
				compressed = appendCompressed(bytepool.Reset(compressed), chunk)
				backoff.RecordResult(len(chunk), len(compressed))
				chunk = compressed
			}
			if err := t.writeBytes(connection, urgent); err != nil {
				return err
			}
			if err := t.writeBytes(connection, chunk); err != nil {
				return err
			}
			isIdle = false
			if len(taken) > 0 && len(taken) < fullWriteBytes {
				if pause := limiter.RecordBatch(time.Now(), (*t.getWriteInterval.Load())()); pause > 0 {
					queue.waitForRecords(pauseTimer, pause, isClosed)
				}
			}
			continue
		}
		select {
		case <-queue.isReady:
			parallelism.YieldIfSerial()
		case <-isClosed:
			return io.EOF
		case <-queue.needsRedial:
			return nil
		case <-idleTicker.C:
			if isIdle {
				return nil
			}
			isIdle = true
		}
	}
}

func (t *TCP) writeBytes(connection net.Conn, data []byte) error {
	for len(data) > 0 {
		if err := connection.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		writtenBytes, err := connection.Write(data[:min(len(data), writeChunkBytes)])
		t.writeCount.Inc()
		t.sentBytes.Add(float64(writtenBytes))
		if err != nil {
			return err
		}
		data = data[writtenBytes:]
	}
	return nil
}
