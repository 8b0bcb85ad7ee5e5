package resp

import (
	"net"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

const (
	// minClientTimeout separates a client that closes after a timeout from one whose input ends with its last command.
	minClientTimeout = 500 * time.Millisecond
	// socketCheckInterval spares most writes of a pipeline the system call.
	socketCheckInterval = 10 * time.Millisecond
	// minBlockedReadDuration is the duration from which a read is known to have waited for its input.
	minBlockedReadDuration = 10 * time.Millisecond
	// minHidingInputSize is the least unread input that may have filled the receive window, which starts at 64 KiB.
	// The margin covers input in the buffers of TLS.
	minHidingInputSize = 8 << 10
	// maxResumeDelay bounds how long after a pause a blocked read returns the input that arrived during it.
	maxResumeDelay = 2 * time.Second
)

var (
	errAbandoned = kv.NewError(kv.StatusRetry, "the client has closed the connection")
	errPaused    = kv.NewError(kv.StatusRetry, "the node was paused, and the client may have timed out")
)

// abandonmentMonitor ends the writes of a client that has stopped waiting. Its library resends them on another
// connection, so a later retry of the original could overwrite a newer value. It also ends old reads, which would
// otherwise queue before the resent ones for as long as the bucket serves. It is thread-safe.
type abandonmentMonitor struct {
	connection net.Conn
	pauses     *pauseMonitor
	// readTimeout is how long reads continue regardless, since a client may have closed only its output.
	readTimeout time.Duration
	// establishedAt precedes the accept if the connection has waited in the listener's queue.
	establishedAt time.Time

	mutex             sync.Mutex
	readAt, checkedAt time.Time
	// arrivedAt is the earliest time at which the input of the last read can have arrived.
	arrivedAt   time.Time
	isAbandoned bool
	// isHalfClosed is set if the last check saw the FIN of a client without TLS.
	isHalfClosed bool
	// checkedPause is the start of the last pause that detectPause has seen. unconfirmedPause equals it while writes are refused, and is otherwise zero.
	checkedPause, unconfirmedPause time.Time
}

// recordRead follows a read of byteCount bytes that began at startTime.
func (m *abandonmentMonitor) recordRead(startTime time.Time, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	state := m.pauses.getState(now)
	if last := state.longPause; !last.pausedAt.Equal(m.checkedPause) && m.isInputNewer(last, startTime, now) {
		m.checkedPause = last.pausedAt
	}
	m.detectPause(state.longPause, byteCount)
	m.arrivedAt = state.getEarliestArrival(now)
	if now.Sub(startTime) < minBlockedReadDuration && !m.readAt.IsZero() && m.readAt.Before(m.arrivedAt) {
		m.arrivedAt = m.readAt
	}
	m.readAt = now
}

func (m *abandonmentMonitor) getTimeSinceRead() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.readAt)
}

// isInputNewer reports whether the input of a read from startTime to now has arrived after the pause.
func (m *abandonmentMonitor) isInputNewer(last pause, startTime, now time.Time) bool {
	runningDuration := now.Sub(last.resumedAt)
	isConnectionNewer := m.readAt.IsZero() && !m.establishedAt.Before(last.resumedAt)
	return isConnectionNewer || min(runningDuration, now.Sub(startTime)) >= maxResumeDelay
}

// detectPause refuses writes if the client's FIN may be queued behind input for which the paused node had no receive window.
// A closed socket answers a reply with a reset, so an acknowledgement proves that the client still waits. byteCount is the input that has just been read.
func (m *abandonmentMonitor) detectPause(last pause, byteCount int) {
	if last.pausedAt.Equal(m.checkedPause) {
		return
	}
	if m.checkedPause = last.pausedAt; byteCount+getUnreadSize(m.connection) >= minHidingInputSize {
		m.unconfirmedPause = last.pausedAt
	}
}

// getUnconfirmedPause returns zero unless writes are refused until confirmClient.
func (m *abandonmentMonitor) getUnconfirmedPause() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.unconfirmedPause
}

// confirmClient follows the acknowledgement of a reply that was sent after getUnconfirmedPause had returned pausedAt.
func (m *abandonmentMonitor) confirmClient(pausedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unconfirmedPause.Equal(pausedAt) {
		m.unconfirmedPause = time.Time{}
	}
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
		m.detectPause(m.pauses.getState(m.checkedAt).longPause, 0)
		m.isAbandoned = m.hasClientTimedOut(m.checkedAt.Sub(m.arrivedAt))
	}
	if m.isAbandoned {
		return errAbandoned
	} else if request.Kind.IsWrite() && !m.unconfirmedPause.IsZero() {
		return errPaused
	}
	return nil
}

func (m *abandonmentMonitor) areReadsAbandoned() bool {
	return m.checkRequest(&kv.Request{Kind: kv.KindGet}) != nil
}
