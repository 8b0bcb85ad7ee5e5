package resp

import (
	"net"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
)

const (
	// minClientTimeout separates a client that closes after a timeout from one whose input ends with its last command.
	minClientTimeout = 500 * time.Millisecond
	// socketCheckInterval spares most writes of a pipeline the system call.
	socketCheckInterval = 10 * time.Millisecond
	// minBlockedReadDuration is the duration from which a read is known to have waited for its input.
	minBlockedReadDuration = 10 * time.Millisecond
)

var errAbandoned = kv.NewError(kv.StatusRetry, "the client has closed the connection")

// abandonmentMonitor ends the writes of a client that has stopped waiting. Its library resends them on another
// connection, so a later retry of the original could overwrite a newer value. It also ends old reads, which would
// otherwise queue before the resent ones for as long as the bucket serves. It is thread-safe.
type abandonmentMonitor struct {
	connection net.Conn
	pauses     *pauseMonitor
	// readTimeout is how long reads continue regardless, since a client may have closed only its output.
	readTimeout time.Duration

	mutex             sync.Mutex
	readAt, checkedAt time.Time
	// arrivedAt is the earliest time at which the input of the last read can have arrived.
	arrivedAt   time.Time
	isAbandoned bool
	// isHalfClosed is set if the last check saw the FIN of a client without TLS.
	isHalfClosed bool
}

// recordRead follows a read that began at startTime.
func (m *abandonmentMonitor) recordRead(startTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.arrivedAt = m.pauses.getEarliestArrival(now)
	if now.Sub(startTime) < minBlockedReadDuration && !m.readAt.IsZero() && m.readAt.Before(m.arrivedAt) {
		m.arrivedAt = m.readAt
	}
	m.readAt = now
}

// checkRequest returns an error for a request that must not start or be retried.
func (m *abandonmentMonitor) checkRequest(request *kv.Request) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !request.Kind.IsWrite() && time.Since(m.readAt) < m.readTimeout {
		return nil
	}
	if !m.isAbandoned && time.Since(m.checkedAt) >= socketCheckInterval {
		m.checkedAt = time.Now()
		m.isAbandoned = m.hasClientTimedOut(m.checkedAt.Sub(m.arrivedAt))
	}
	if m.isAbandoned {
		return errAbandoned
	}
	return nil
}

func (m *abandonmentMonitor) areReadsAbandoned() bool {
	return m.checkRequest(&kv.Request{Kind: kv.KindGet}) != nil
}
