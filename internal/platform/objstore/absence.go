package objstore

import (
	"errors"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// AbsenceConfirmationCount consecutive requests must miss an object before it counts as absent. Amazon S3 documents
// intermittent 404 responses for new objects during the 15 minutes after versioning is enabled. If a tenth of the
// requests get one, one lookup in a million is wrong.
const AbsenceConfirmationCount = 6

// ConfirmAbsence calls send until it returns something other than ErrNotFound, at most AbsenceConfirmationCount times.
// It starts no repetition after a quarter of the time to deadline, so that a slow store still gives a result.
func ConfirmAbsence(scheduler sched.Scheduler, deadline time.Time, send func() error) error {
	startTime := scheduler.Now()
	for count := 1; ; count++ {
		err := send()
		if !errors.Is(err, ErrNotFound) || count == AbsenceConfirmationCount ||
			scheduler.Now().Sub(startTime) > deadline.Sub(startTime)/4 {
			return err
		}
	}
}

// GetAttributes returns an object's size and, if the store reports it, its checksum. It confirms an absence.
func (c *Client) GetAttributes(priority Priority, name string, deadline time.Time) (attributes Attributes, err error) {
	deadline = c.beginCall(priority, deadline).deadline
	err = ConfirmAbsence(c.scheduler, deadline, func() error {
		attributes, err = c.ProbeObject(priority, name, deadline)
		return err
	})
	return attributes, err
}
