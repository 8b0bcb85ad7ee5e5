package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// labelState holds the evidence that the store is not the cluster's bucket.
type labelState struct {
	// absence is set while the store is known to lack the object that ClientOptions.GetLabelName names.
	absence atomic.Pointer[error]
	// conflict is set while the store is known to differ from another node's, although both have that object.
	conflict      atomic.Pointer[error]
	isCompared    atomic.Bool
	checkUpload   atomic.Pointer[UploadCheck]
	getSuspension atomic.Pointer[func() error]
}

// UploadCheck fails unless the cluster's bucket has an object that this node's store holds with the given version.
// It calls onFound whenever another node has found the object, although others may still object.
type UploadCheck func(name string, version Version, deadline time.Time, onFound func()) error

// CheckLabel returns an error that wraps ErrMisconfigured if the store is not the cluster's bucket.
// A success is not cached, since a server that restarts without its disk serves an empty bucket at the same endpoint.
// It sends no request while the cluster has no label.
func (c *Client) CheckLabel(priority Priority, deadline time.Time) error {
	if err := c.label.conflict.Load(); err != nil {
		return *err
	}
	return c.FindLabel(priority, deadline)
}

// FindLabel is CheckLabel without the effect of SetBucketConflict.
func (c *Client) FindLabel(priority Priority, deadline time.Time) error {
	if c.options.GetLabelName == nil {
		return nil
	}
	name := c.options.GetLabelName()
	if name == "" {
		return nil
	}
	_, err := c.GetAttributes(priority, name, deadline)
	if err == nil {
		c.label.absence.Store(nil)
	} else if errors.Is(err, ErrNotFound) {
		// ErrNotFound is not wrapped, since callers would take it for damage.
		err = fmt.Errorf("%w: this is not the cluster's bucket: it lacks %s", ErrMisconfigured, name)
		c.label.absence.Store(&err)
	}
	return err
}

// IsLabelAbsent reports whether the store lacked the label at the last CheckLabel that it answered.
func (c *Client) IsLabelAbsent() bool { return c.label.absence.Load() != nil }

// SetBucketConflict makes CheckLabel fail with reason, until it is called with nil.
func (c *Client) SetBucketConflict(reason error) {
	var conflict *error
	if reason != nil {
		conflict = new(fmt.Errorf("%w: %w", ErrMisconfigured, reason))
	}
	c.label.conflict.Store(conflict)
	c.label.isCompared.Store(true)
}

// HasBucketConflict reports whether the last SetBucketConflict gave a reason.
func (c *Client) HasBucketConflict() bool { return c.label.conflict.Load() != nil }

// IsBucketCompared reports whether SetBucketConflict has been called.
func (c *Client) IsBucketCompared() bool { return c.label.isCompared.Load() }

// SetUploadCheck makes check the last step of PutVerified.
func (c *Client) SetUploadCheck(check UploadCheck) { c.label.checkUpload.Store(&check) }

// SetSuspensionCheck makes PutVerified fail while getReason returns an error. PriorityProbe is exempt.
func (c *Client) SetSuspensionCheck(getReason func() error) { c.label.getSuspension.Store(&getReason) }

// CheckNotSuspended returns an error that wraps ErrMisconfigured while the node must neither upload nor evict.
func (c *Client) CheckNotSuspended() error {
	if getReason := c.label.getSuspension.Load(); getReason != nil {
		if reason := (*getReason)(); reason != nil {
			return fmt.Errorf("%w: %w", ErrMisconfigured, reason)
		}
	}
	return nil
}

func (l *labelState) getMismatch() error {
	if err := cmp.Or(l.absence.Load(), l.conflict.Load()); err != nil {
		return *err
	}
	return nil
}
