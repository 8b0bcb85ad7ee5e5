package nodetest

import (
	"maps"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// NewSnapshotClient returns a client for named snapshots, whose calls end at GetDeadline.
func (c *Cluster) NewSnapshotClient() snapshotapi.Client {
	return snapshotapi.NewClient(c.Router, c.GetDeadline())
}

// CreateSnapshot creates a named snapshot of all keys for 1,000 hours, and returns the contents that it should have.
func (c *Cluster) CreateSnapshot(name string) Contents {
	c.t.Helper()
	_, err := c.NewSnapshotClient().CreateSnapshot(snapshotapi.CreateOptions{Name: name, TTL: 1000 * time.Hour}, nil)
	c.RequireNoError(err)
	return c.CopyExpected()
}

// ReadSnapshot returns the contents of a named snapshot, on which scans in both directions and some gets must agree.
func (c *Cluster) ReadSnapshot(name string) Contents {
	c.t.Helper()
	handle, err := c.NewSnapshotClient().OpenSnapshot(name)
	c.RequireNoError(err)
	return c.ReadContents(func(request kv.Request) kv.Response { return c.NewSnapshotClient().ExecuteRead(handle, request) })
}

// ReadContents is ReadSnapshot for any source that does not change.
func (c *Cluster) ReadContents(execute func(kv.Request) kv.Response) Contents {
	c.t.Helper()
	scanAll := func(isReverse bool) (keys []string, contents Contents) {
		contents = Contents{}
		for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan, IsReverse: isReverse}, execute) {
			c.RequireNoError(err)
			keys, contents[string(entry.Key)] = append(keys, string(entry.Key)), string(entry.Value)
		}
		return keys, contents
	}
	keys, contents := scanAll(false)
	reverseKeys, reverseContents := scanAll(true)
	slices.Reverse(reverseKeys)
	if !slices.Equal(keys, slices.Sorted(maps.Keys(contents))) || !slices.Equal(keys, reverseKeys) || !maps.Equal(contents, reverseContents) {
		c.t.Fatalf("the scans are out of order or differ: %.20q and, reversed, %.20q", keys, reverseKeys)
	}
	for i := 0; i < len(keys); i += 1 + len(keys)/maxPointReadCount {
		if response := execute(kv.Request{Kind: kv.KindGet, Key: []byte(keys[i])}); response.Status != kv.StatusOK || string(response.Value) != contents[keys[i]] {
			c.t.Fatalf("get %q gave %+v, but the scan gave %q", keys[i], response, contents[keys[i]])
		}
	}
	return contents
}

// RequireSnapshot checks that a named snapshot passes verification and holds exactly expected.
func (c *Cluster) RequireSnapshot(name string, expected Contents) {
	c.t.Helper()
	report, err := c.NewSnapshotClient().VerifySnapshot(name)
	if c.RequireNoError(err); len(report.Problems) > 0 {
		c.t.Fatalf("snapshot %q has the problems %q", name, report.Problems)
	}
	if actual := c.ReadSnapshot(name); !maps.Equal(actual, expected) {
		c.t.Fatalf("snapshot %q holds %.20q, expected %.20q", name, actual, expected)
	}
}
