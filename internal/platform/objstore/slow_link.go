package objstore

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func getTransferTime(size int64) time.Duration {
	return time.Duration(size) * (time.Second / minBytesPerSecond)
}

// GetExtraPutTime returns how much longer than usual an attempt to put size bytes may take, because earlier ones have
// shown a link below minBytesPerSecond. A caller adds it to its deadline.
func (c *Client) GetExtraPutTime(size int64) time.Duration {
	return getTransferTime(size) * (1<<c.putDoublingCount.Load() - 1)
}

// sendPut makes one attempt to put size bytes, and adapts the time that later ones get.
func (c *call) sendPut(name string, size int64, send func(deadline time.Time) error) error {
	client, doublingCount := c.client, c.client.putDoublingCount.Load()
	var elapsed time.Duration
	err := c.sendRequest(OperationPut, size, func(deadline time.Time) error {
		start := client.scheduler.Now()
		defer func() { elapsed = client.scheduler.Now().Sub(start) }()
		return send(deadline)
	})
	switch {
	case size < minBytesPerSecond:
		// The latency of a small put says nothing about the link.
	case err == nil && elapsed < getTransferTime(size):
		client.putDoublingCount.Store(0)
	case errors.Is(err, sched.ErrTimeout) && elapsed >= getTransferTime(size)<<doublingCount:
		// Longer attempts in an outage would delay the first upload after it.
		if _, headErr := c.getAttributes(name); headErr == nil || errors.Is(headErr, ErrNotFound) {
			client.putDoublingCount.CompareAndSwap(doublingCount, min(doublingCount+1, maxTimeoutDoublingCount))
		}
	}
	return err
}
