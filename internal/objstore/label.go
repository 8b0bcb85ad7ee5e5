package objstore

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// labelState is the result of the search for the object that ClientOptions.GetLabelName names.
type labelState struct {
	isFound atomic.Bool
	// mismatch is set while the store is known to lack the object.
	mismatch atomic.Pointer[error]
}

// CheckLabel returns an error that wraps ErrMisconfigured if the store lacks the cluster's label, which means that other nodes use another bucket.
// It sends no request while the cluster has no label, or after the label has been found.
func (c *Client) CheckLabel(priority Priority, deadline time.Time) error {
	if c.options.GetLabelName == nil || c.label.isFound.Load() {
		return nil
	}
	name := c.options.GetLabelName()
	if name == "" {
		return nil
	}
	_, err := c.GetAttributes(priority, name, deadline)
	if err == nil {
		c.label.isFound.Store(true)
	} else if errors.Is(err, ErrNotFound) {
		// ErrNotFound is not wrapped, since callers would take it for damage.
		err = fmt.Errorf("%w: this is not the cluster's bucket: it lacks %s", ErrMisconfigured, name)
		c.label.mismatch.Store(&err)
	}
	return err
}

func (l *labelState) getMismatch() error {
	if err := l.mismatch.Load(); err != nil && !l.isFound.Load() {
		return *err
	}
	return nil
}
