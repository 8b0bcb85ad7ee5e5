package backup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// ErrExpiring is wrapped by the error for a backup of which a lifecycle rule will delete a file.
var ErrExpiring = errors.New("the backup will not last")

// checkExpiration accepts no rule, however long its period: a new backup shares objects of any age with earlier ones.
func checkExpiration(location Location) error {
	if err := location.GetAnnouncedExpiration(); err != nil {
		return fmt.Errorf("%w: %w; remove that rule, and delete old backups with `tierkv backup expire`", ErrExpiring, err)
	}
	return nil
}

// Verify reads all of a backup, or of the newest if id is empty. It returns an error that names the file for each
// damaged object, and one that wraps ErrExpiring for a lifecycle rule.
func Verify(scheduler sched.Scheduler, id string, options Options) (_ *Summary, damages []error, _ error) {
	c, err := readContents(options.Location, id)
	if err != nil {
		return nil, nil, err
	}
	j := &job{Options: options, scheduler: scheduler}
	sizes, err := c.getObjectSizes(options.Location, c.objects)
	if err != nil {
		return nil, nil, err
	}
	damages, err = j.checkObjects(c.Summary, c.objects)
	for index, o := range c.objects {
		// A read does not notice bytes after the expected size.
		if size, isStored := sizes[o.id.String()]; isStored && size != o.size && damages[index] == nil {
			damages[index] = fmt.Errorf("%w: file %s has %d bytes, expected %d", ErrDamaged, getObjectName(c.ClusterID, o), size, o.size)
		}
	}
	if err == nil {
		// No other request has examined the files that describe the backup.
		_, err = options.Location.GetFileSizes(summaryDirectory, []string{c.ID})
	}
	damages = append(damages, checkExpiration(options.Location))
	return c.Summary, slices.DeleteFunc(damages, func(damage error) bool { return damage == nil }), err
}

// checkObjects reads objects of a backup from the location, and returns the damage of each, or nil, at its index.
func (j *job) checkObjects(summary *Summary, objects []*object) ([]error, error) {
	damages := make([]error, len(objects))
	return damages, j.processObjects("checking objects", objects, func(index int) error {
		_, err := summary.readVerifiedObject(j.Location, objects[index])
		if errors.Is(err, ErrDamaged) {
			damages[index], err = err, nil
		}
		return err
	})
}
