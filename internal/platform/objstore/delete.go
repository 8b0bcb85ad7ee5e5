package objstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// deleteInterval is the time that a Client allows for each deleted name. S3 counts every name of a bulk delete against
// its 3,500 writes a second per prefix, and uploads need a part of those.
const deleteInterval = time.Second / 2000

// DeleteFailure is an object that a bulk delete may have left.
type DeleteFailure struct {
	Name string
	Err  error
}

// DeleteError is the error of a bulk delete that has removed all objects but those of Failures, which is not empty.
type DeleteError struct{ Failures []DeleteFailure }

func (e *DeleteError) Error() string {
	return fmt.Sprintf("%d objects were not deleted, first %q: %v", len(e.Failures), e.Failures[0].Name, e.Failures[0].Err)
}

func (e *DeleteError) Unwrap() error { return e.Failures[0].Err }

// newDeleteError returns nil for no failures.
func newDeleteError(failures []DeleteFailure) error {
	if len(failures) == 0 {
		return nil
	}
	return &DeleteError{failures}
}

// IsPartialDelete reports whether err concerns only single objects of a bulk delete, so that the next one may succeed.
func IsPartialDelete(err error) bool { return errors.As(err, new(*DeleteError)) }

// ListDeleteFailures returns the objects that may remain after a bulk delete of names has returned err.
func ListDeleteFailures(names []string, err error) (failures []DeleteFailure) {
	if partial, isPartial := errors.AsType[*DeleteError](err); isPartial {
		return partial.Failures
	} else if err == nil {
		return nil
	}
	for _, name := range names {
		failures = append(failures, DeleteFailure{name, err})
	}
	return failures
}

// deletePacer spaces the bulk deletes of a Client by deleteInterval for each name.
type deletePacer struct {
	mutex    *sched.Mutex
	nextTime time.Time
}

func (p *deletePacer) waitForTurn(scheduler sched.Scheduler, nameCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The bound covers a clock that was set back.
	if delay := min(p.nextTime.Sub(scheduler.Now()), MaxDeleteCount*deleteInterval); delay > 0 {
		scheduler.Sleep(delay)
	}
	p.nextTime = scheduler.Now().Add(time.Duration(nameCount) * deleteInterval)
}

// Delete removes any number of objects. A missing object is not an error. It continues after the failure of single
// objects, and then returns a *DeleteError.
func (c *Client) Delete(priority Priority, names []string, deadline time.Time) error {
	call := c.beginCall(priority, deadline)
	var failures []DeleteFailure
	for batch := range slices.Chunk(names, MaxDeleteCount) {
		remaining, err := call.deleteBatch(batch)
		if err != nil {
			return err
		}
		failures = append(failures, remaining...)
	}
	return newDeleteError(failures)
}

// deleteBatch repeats the request for only those names that have failed and were not refused.
func (c *call) deleteBatch(names []string) (failures []DeleteFailure, _ error) {
	var refusal error
	err := c.retryAttempt(func() error {
		c.client.deletes.waitForTurn(c.client.scheduler, len(names))
		refusal = c.authorizeDelete(names)
		if refusal != nil {
			return nil
		}
		err := c.sendDelete(names)
		partial, isPartial := errors.AsType[*DeleteError](err)
		if !isPartial {
			return err
		}
		var transient []DeleteFailure
		names = nil
		for _, failure := range partial.Failures {
			if errors.Is(failure.Err, ErrMisconfigured) {
				failures = append(failures, failure)
			} else {
				names, transient = append(names, failure.Name), append(transient, failure)
			}
		}
		return newDeleteError(transient)
	})
	if refusal != nil {
		return nil, refusal
	} else if err != nil && !IsPartialDelete(err) {
		return nil, fmt.Errorf("delete %d objects starting with %q: %w", len(names), names[0], err)
	}
	return append(failures, ListDeleteFailures(names, err)...), nil
}

func (c *call) authorizeDelete(names []string) error {
	if c.client.options.AuthorizeDelete == nil {
		return errors.New("the client may delete no object, since it has no ClientOptions.AuthorizeDelete")
	}
	return c.client.options.AuthorizeDelete(names, c.deadline)
}

// sendDelete counts a request that has deleted some of names as a success of the store, unless it was throttled.
func (c *call) sendDelete(names []string) (storeErr error) {
	err := c.sendRequest(OperationDelete, 0, func(deadline time.Time) error {
		storeErr = c.client.store.Delete(names, deadline)
		if len(ListDeleteFailures(names, storeErr)) < len(names) && !errors.Is(storeErr, ErrThrottled) {
			return nil
		}
		return storeErr
	})
	if err != nil {
		return err
	}
	return storeErr
}
