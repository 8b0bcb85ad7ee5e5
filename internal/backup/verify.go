package backup

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/sched"
)

// Verify reads all of a backup, or of the newest if id is empty. It returns an error that names the file for each damaged object.
func Verify(scheduler sched.Scheduler, id string, options Options) (_ *Summary, damages []error, _ error) {
	c, err := readCatalog(options.Location, id)
	if err != nil {
		return nil, nil, err
	}
	j := &job{Options: options, scheduler: scheduler}
	damages = make([]error, len(c.objects))
	err = j.processObjects("checking objects", c.objects, func(index int) error {
		_, err := c.readVerifiedObject(options.Location, c.objects[index])
		if errors.Is(err, ErrDamaged) {
			damages[index], err = err, nil
		}
		return err
	})
	return c.Summary, slices.DeleteFunc(damages, func(damage error) bool { return damage == nil }), err
}
