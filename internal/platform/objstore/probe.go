package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"time"
)

// ErrSlow marks a probe failure of a store that answers, but only after the first timeout.
var ErrSlow = errors.New("the bucket answers slowly")

// PutIfVersion replaces an object that has the expected version, and does not verify the result.
// An error that wraps ErrConflict may also follow an earlier attempt that landed without an acknowledgement.
func (c *Client) PutIfVersion(priority Priority, name string, data []byte, expected Version, deadline time.Time) error {
	call := c.beginCall(priority, deadline)
	var conflict error
	err := call.retryAttempt(func() error {
		err := call.sendRequest(OperationPut, int64(len(data)), func(deadline time.Time) error {
			return c.store.PutIfVersion(name, data, expected, deadline)
		})
		if errors.Is(err, ErrConflict) {
			conflict, err = err, nil
		}
		return err
	})
	if err := cmp.Or(err, conflict); err != nil {
		return fmt.Errorf("put object %q: %w", name, err)
	}
	return nil
}

// ProbeOnce sends one HEAD for an object that need not exist, without a retry, and fails unless the bucket answers it within a second.
func (c *Client) ProbeOnce(name string) error {
	if _, err := c.store.GetAttributes(name, c.scheduler.Now().Add(time.Second)); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

// SetProbeFailure makes GetRecentFailure return err until the next call, which may pass nil.
func (c *Client) SetProbeFailure(err error) {
	c.activity.mutex.Lock()
	defer c.activity.mutex.Unlock()
	c.activity.probeFailure = err
}

// IsUnavailable reports whether GetRecentFailure returns more than ErrSlow or a suspension.
func (c *Client) IsUnavailable() bool {
	err := c.getStoreFailure()
	return err != nil && !errors.Is(err, ErrSlow)
}
