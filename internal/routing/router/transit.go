package router

import (
	"slices"
	"time"
)

// A write's deduplication window starts when it is sent, so its time in the buffers of a slow link is missing for a retry.
const (
	minTransitLimit, initialTransitLimit = 128 << 10, 1 << 20
	// The limit grows while frames arrive within fastTransitTicks of the lowest delay, and shrinks from slowTransitTicks on.
	fastTransitTicks = int(500 * time.Millisecond / tickInterval)
	slowTransitTicks = int(time.Second / tickInterval)
)

// transitWindow bounds the bytes that a connection has sent and its node may not have read. A response proves that the
// node has read the frame of its request and all earlier ones. The connection's mutex guards it.
type transitWindow struct {
	// frames is oldest first, and firstNumber is the number of its first element.
	frames      []transitFrame
	firstNumber uint32
	size        int
	// limitOffset is the limit of size minus initialTransitLimit.
	limitOffset    int
	baseDelayTicks int
	hasBaseDelay   bool
}

type transitFrame struct{ size, sentTick int }

// addFrame returns the number of the frame.
func (w *transitWindow) addFrame(size, tick int) uint32 {
	w.frames, w.size = append(w.frames, transitFrame{size, tick}), w.size+size
	return w.firstNumber + uint32(len(w.frames)-1)
}

func (w *transitWindow) isFull() bool { return w.size >= initialTransitLimit+w.limitOffset }

// confirmFrame takes the number of a frame that the node has read.
func (w *transitWindow) confirmFrame(number uint32, tick int) {
	if number-w.firstNumber < uint32(len(w.frames)) {
		w.removeFrames(int(number-w.firstNumber)+1, tick)
	}
}

func (w *transitWindow) removeFrames(count, tick int) {
	limit, usedSize := initialTransitLimit+w.limitOffset, w.size
	for _, frame := range w.frames[:count] {
		delayTicks := tick - frame.sentTick
		if !w.hasBaseDelay || delayTicks < w.baseDelayTicks {
			w.baseDelayTicks, w.hasBaseDelay = delayTicks, true
		}
		if w.size -= frame.size; delayTicks-w.baseDelayTicks < fastTransitTicks {
			// Light traffic shows nothing about the link's rate.
			limit = max(limit, min(limit+frame.size, 2*usedSize))
		} else if delayTicks-w.baseDelayTicks >= slowTransitTicks {
			limit = max(limit-frame.size/2, minTransitLimit)
		}
	}
	w.frames, w.firstNumber, w.limitOffset = slices.Delete(w.frames, 0, count), w.firstNumber+uint32(count), limit-initialTransitLimit
}

// tickTransit confirms a full window by a handshake, since its requests may all wait at the node. It requires the mutex.
func (c *connection) tickTransit() {
	if c.transit.isFull() && c.state == stateReady && !c.isHandshakeInFlight {
		c.isHandshakeQueued = true
		c.sendable.Notify()
	}
}
