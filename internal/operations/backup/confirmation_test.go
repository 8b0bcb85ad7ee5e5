package backup_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

// prefixHook calls onAccess ahead of each write and listing under prefix, and fails with its error.
type prefixHook struct {
	backup.Location
	prefix   string
	onAccess func() error
}

func (l prefixHook) runHook(name string) error {
	if !strings.HasPrefix(name, l.prefix) {
		return nil
	}
	return l.onAccess()
}

func (l prefixHook) WriteFile(name string, data []byte) error {
	if err := l.runHook(name); err != nil {
		return err
	}
	return l.Location.WriteFile(name, data)
}

func (l prefixHook) ListFiles(directory string) (map[string]int64, error) {
	if err := l.runHook(directory); err != nil {
		return nil, err
	}
	return l.Location.ListFiles(directory)
}

// undeletableObjects fails each deletion of objects.
type undeletableObjects struct{ backup.Location }

func (l undeletableObjects) DeleteFiles(directory string, names []string) error {
	if strings.HasPrefix(directory, "objects/") {
		return errInterrupted
	}
	return l.Location.DeleteFiles(directory, names)
}

func TestDamageOfBackupThatFinishedDuringAnExpiryIsReported(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		options := backup.Options{Location: location}
		replaceObjects(c)
		createBackup(c, options)
		oldPaths := listFiles(t, location, "objects/*/*")
		replaceObjects(c)
		expireBackups(c, prefixHook{location, "objects/", func() error {
			createBackup(c, options)
			return nil
		}}, backup.ExpireOptions{ShouldCancelUnfinished: true})
		requireIntactBackups(t, c, location, 2)
		newPaths := slices.DeleteFunc(listFiles(t, location, "objects/*/*"), func(path string) bool { return slices.Contains(oldPaths, path) })
		c.RequireNoError(os.Remove(newPaths[0]))
		_, damages, err := backup.Verify(c, "", options)
		requireError(t, errors.Join(append(damages, err)...), backup.ErrDamaged, "")
	})
}

func TestCancelledBackupBeforeTheOldestKeptIsNotListed(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		replaceObjects(c)
		report, err := tryBackup(c, backup.Options{Location: summaryHook{location, func() {
			replaceObjects(c)
			createBackup(c, backup.Options{Location: location})
			expireBackups(c, location, backup.ExpireOptions{})
		}}})
		requireError(t, err, nil, "cancelled")
		_, _, err = backup.Verify(c, report.ID, backup.Options{Location: location})
		requireError(t, err, backup.ErrNoBackup, "")
		expireBackups(c, location, backup.ExpireOptions{KeptCount: 2})
		requireIntactBackups(t, c, location, 1)
	})
}

func TestRepeatedExpiryKeepsTheLastSuccessfulBackup(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location, selection := backup.DirectoryLocation(t.TempDir()), backup.ExpireOptions{ShouldCancelUnfinished: true}
		successful := createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		_, err := tryBackup(c, backup.Options{Location: summaryHook{location, func() {
			_, err := backup.Expire(undeletableObjects{location}, selection, 1)
			requireError(t, err, errInterrupted, "")
		}}})
		requireError(t, err, nil, "cancelled")
		if kept := expireBackups(c, location, selection).KeptIDs; !slices.Equal(kept, []string{successful.ID}) {
			t.Errorf("the expiry kept %v, expected %s", kept, successful.ID)
		}
	})
}

func TestExpiryKeepsObjectsOfBackupWithDelayedConfirmation(t *testing.T) {
	runAtBothVersions(t, func(c *nodetest.Cluster) {
		location := backup.DirectoryLocation(t.TempDir())
		createBackup(c, backup.Options{Location: location})
		replaceObjects(c)
		createBackup(c, backup.Options{Location: prefixHook{location, "confirmed/", func() error {
			expireBackups(c, location, backup.ExpireOptions{ShouldCancelUnfinished: true})
			requireIntactBackups(t, c, location, 1)
			return nil
		}}})
		requireIntactBackups(t, c, location, 2)
	})
}
