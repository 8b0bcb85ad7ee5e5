package export_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/export"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// faultyStore is a destination's bucket. Its zero settings cause no fault.
type faultyStore struct {
	*objstore.Memory
	hidesObjects bool
	editBody     func(name string, body []byte) []byte
	deletedNames []string
}

func newFaultyOptions(c *nodetest.Cluster) (*faultyStore, export.Options) {
	store, options := &faultyStore{Memory: objstore.NewMemory(c.Process)}, newOptions(c)
	options.Destination = backup.NewBucketLocation(c.Process, struct{ objstore.Store }{store}, "")
	return store, options
}

func (s *faultyStore) List(prefix, token string, deadline time.Time) ([]objstore.ObjectInfo, string, error) {
	if s.hidesObjects {
		return nil, "", nil
	}
	return s.Memory.List(prefix, token, deadline)
}

func (s *faultyStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	body, err := s.Memory.Get(name, offset, length, deadline)
	if err == nil && s.editBody != nil {
		body = s.editBody(name, slices.Clone(body))
	}
	return body, err
}

func (s *faultyStore) Delete(names []string, deadline time.Time) error {
	s.deletedNames = append(s.deletedNames, names...)
	return s.Memory.Delete(names, deadline)
}

func (s *faultyStore) readObjects(c *nodetest.Cluster) map[string]string {
	contents := map[string]string{}
	for _, object := range s.ListObjects("") {
		data, err := s.Memory.Get(object.Name, 0, -1, c.GetDeadline())
		c.RequireNoError(err)
		contents[object.Name] = string(data)
	}
	return contents
}

func requireObjects(t *testing.T, actual, expected map[string]string) {
	t.Helper()
	for name := range expected {
		if actual[name] != expected[name] || len(actual) != len(expected) {
			t.Fatalf("%s, one of %d objects, is %.900q, expected %.900q and %d objects", name, len(actual), actual[name], expected[name], len(expected))
		}
	}
}

func createSmallSnapshot(c *nodetest.Cluster) nodetest.Contents {
	c.PutKeys(listMonthKeys(3, 1, 20), func(string) string { return newRandomValue(c, 50) })
	return c.CreateSnapshot("bill")
}

func TestNoCorruptGETChangesAnExport(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		createSmallSnapshot(c)
		source := openSources(c)[0]
		store, options := newFaultyOptions(c)
		runExport(c, source, options)
		expected := store.readObjects(c)
		for offset := range len(expected["_progress/00000"]) {
			store, options := newFaultyOptions(c)
			wasRead := map[string]bool{}
			store.editBody = func(name string, body []byte) []byte {
				if !wasRead[name] {
					wasRead[name] = true
					body[offset%len(body)] ^= 1
				}
				return body
			}
			runExport(c, source, options)
			requireObjects(t, store.readObjects(c), expected)
		}
		store.editBody = func(_ string, body []byte) []byte {
			return bytes.Replace(body, []byte(`"rows": 6`), []byte(`"rows": 7`), 1)
		}
		requireExportError(t, c, source, options, "wrong checksum")
		requireObjects(t, store.readObjects(c), expected)
	})
}

// A write that is late, or from a paused process, is harmless only if it has the same bytes. A deletion never is.
func TestResumedExportDeletesNothingAndWritesTheSameBytes(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		createSmallSnapshot(c)
		for _, format := range []rowformat.Format{rowformat.Parquet, rowformat.CSV, rowformat.JSONLines} {
			store, options := newFaultyOptions(c)
			options.Encoding.Format, options.FileSize = format, 1500
			runExport(c, openSources(c)[0], options)
			expected := store.readObjects(c)
			c.RequireNoError(store.Memory.Delete([]string{"_progress/00000"}, c.GetDeadline()))
			if report := runExport(c, openSources(c)[1], options); report.FileCount < 3 || len(store.deletedNames) > 0 {
				t.Errorf("the export wrote %d files, and deleted %q", report.FileCount, store.deletedNames)
			}
			requireObjects(t, store.readObjects(c), expected)
		}
	})
}

func TestShortListingsHideNoPartAndNoOtherExport(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		contents, source := createSmallSnapshot(c), openSources(c)[0]
		store, options := newFaultyOptions(c)
		store.hidesObjects, options.PartCount = true, 2
		other := options
		other.FileSize--
		runExport(c, source, options)
		requireExportError(t, c, source, other, "an export of another")
		c.RequireNoError(store.Memory.Delete([]string{export.ManifestName}, c.GetDeadline()))
		if options.PartIndex = 1; !runExport(c, source, options).IsComplete {
			t.Error("the last part stored no manifest")
		}
		for _, object := range store.ListObjects("_progress/") {
			c.RequireNoError(store.Memory.Delete([]string{object.Name}, c.GetDeadline()))
		}
		requireExportError(t, c, source, other, export.ManifestName)
		store.hidesObjects = false
		requireExport(t, c, options.Destination, contents)
	})
}

func TestTruncatedClaimIsReplaced(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		contents := createSmallSnapshot(c)
		for _, claim := range []string{"", `{"pl`} {
			options := newOptions(c)
			options.Destination = backup.DirectoryLocation(t.TempDir())
			c.RequireNoError(options.Destination.WriteFile("_progress/claim", []byte(claim)))
			if report := runExport(c, openSources(c)[0], options); !report.IsComplete || report.RowCount != int64(len(contents)) {
				t.Errorf("the claim %q gave %+v", claim, report)
			}
		}
	})
}

// pausingDestination calls onPause after its first data file.
type pausingDestination struct {
	export.Destination
	onPause func()
}

func (d pausingDestination) WriteFile(name string, data []byte) error {
	err := d.Destination.WriteFile(name, data)
	if strings.HasPrefix(name, "part-00000-00000") {
		d.onPause()
	}
	return err
}

func TestPausedExportSparesItsSuccessor(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		contents, source := createSmallSnapshot(c), openSources(c)[0]
		store, successor := newFaultyOptions(c)
		paused := successor
		paused.FileSize = 1500
		paused.Destination = pausingDestination{successor.Destination, func() {
			for _, object := range store.ListObjects("") {
				c.RequireNoError(store.Delete([]string{object.Name}, c.GetDeadline()))
			}
			runExport(c, source, successor)
		}}
		requireExportError(t, c, source, paused, "was deleted while the export ran")
		requireExport(t, c, successor.Destination, contents)
	})
}
