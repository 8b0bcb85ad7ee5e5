package backup_test

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestLifecycleRuleFailsCreateAndVerify(t *testing.T) {
	nodetest.Run(t, sourceOptions, func(c *nodetest.Cluster) {
		fillSource(c)
		bucket := objstore.NewMemory(c.Process)
		newOptions := func() backup.Options {
			return backup.Options{Location: backup.NewBucketLocation(c.Process, bucket, "daily")}
		}
		_, err := backup.Create(c.Router, newOptions())
		c.RequireNoError(err)
		// Each rule is newer than the objects, which later backups reuse.
		for _, test := range []struct {
			namePart string
			expected error
		}{{"daily/objects/", backup.ErrExpiring}, {"daily/", backup.ErrExpiring}, {"weekly/", nil}} {
			bucket.SetFaults(objstore.Faults{ExpiringNamePart: test.namePart})
			_, damages, err := backup.Verify(c.Process, "", newOptions())
			if err != nil || !errors.Is(errors.Join(damages...), test.expected) {
				t.Errorf("with a rule for %s, Verify returned %v and %v, expected %v", test.namePart, damages, err, test.expected)
			}
			if report, err := backup.Create(c.Router, newOptions()); !errors.Is(err, test.expected) || report.Summary == nil {
				t.Errorf("with a rule for %s, Create returned %v, expected a backup and %v", test.namePart, err, test.expected)
			}
		}
	})
}
