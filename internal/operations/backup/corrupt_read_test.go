package backup_test

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// corruptDirectories flips a bit, distance bytes before the end, in the first read of each object.
type corruptDirectories struct {
	backup.Location
	distance int
	wasRead  map[string]bool
}

func (l corruptDirectories) ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error) {
	data, err := l.Location.ReadFile(name, size, verify)
	if err != nil || !strings.HasPrefix(name, "objects/") || l.wasRead[name] {
		return data, err
	}
	l.wasRead[name] = true
	data[len(data)-l.distance] ^= 1
	return data, verify(data)
}

func TestRestoreStoresNoCorruptDirectory(t *testing.T) {
	location, _ := prepareBackup(t)
	for _, distance := range []int{1, 20} {
		nodetest.Run(t, targetOptions, func(c *nodetest.Cluster) {
			_, err := restoreBackup(c, backup.Options{Location: corruptDirectories{location, distance, map[string]bool{}}, Concurrency: 1})
			c.RequireNoError(err)
			for _, object := range c.ListDataObjects() {
				data, err := c.Bucket.Get(object.Name, 0, -1, c.GetDeadline())
				c.RequireNoError(err)
				if _, err := manifest.DecodeDirectory(data); err != nil {
					t.Errorf("with distance %d, restored object %s has error %v", distance, object.Name, err)
				}
			}
		})
	}
}
