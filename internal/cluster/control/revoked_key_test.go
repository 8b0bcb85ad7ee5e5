package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// failingPutStore fails each put with *failure, unless that is nil.
type failingPutStore struct {
	objstore.Store
	failure *error
}

func (s failingPutStore) PutIfVersion(name string, data []byte, expected objstore.Version, deadline time.Time) error {
	if *s.failure != nil {
		return *s.failure
	}
	return s.Store.PutIfVersion(name, data, expected, deadline)
}

func TestFullDiskDoesNotBlockTheRestartThatReplacesARevokedKey(t *testing.T) {
	for failure, isRestartable := range map[error]bool{objstore.ErrMisconfigured: true, objstore.ErrThrottled: false} {
		t.Run(fmt.Sprint(failure), func(t *testing.T) {
			var current error
			wrapStore := func(store objstore.Store) objstore.Store { return failingPutStore{store, &current} }
			nodetest.Run(t, nodetest.Options{WrapStore: wrapStore, Settings: []string{"upload_age=30s"}}, func(c *nodetest.Cluster) {
				c.PutValue("value", "key")
				c.Sleep(5 * time.Second)
				full := c.Nodes[1]
				c.KillNode(full)
				full.DiskLimit = 1
				c.StartNode(full)
				c.Sleep(10 * time.Second)
				current = failure
				c.Sleep(time.Minute)
				if !full.GetHost().GetNodeLoad().IsAtDiskLimit {
					t.Fatal("the node is not at its disk limit")
				}
				if err := admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(time.Minute)); (err == nil) != isRestartable {
					t.Errorf("waiting for a restart gives %v, expected success to be %t", err, isRestartable)
				}
			})
		})
	}
}

// failingStore also fails the lookups, as a revoked key does.
type failingStore struct{ failingPutStore }

func (s failingStore) GetAttributes(name string, deadline time.Time) (objstore.Attributes, error) {
	if *s.failure != nil {
		return objstore.Attributes{}, *s.failure
	}
	return s.Store.GetAttributes(name, deadline)
}

// runWithLaggingFullNode lets the bucket give failure to all running processes, until the second node is full and far behind.
func runWithLaggingFullNode(t *testing.T, failure error, test func(c *nodetest.Cluster)) {
	testcheck.SkipUnlessLong(t)
	t.Parallel()
	currentFailure := new(error)
	wrapStore := func(store objstore.Store) objstore.Store { return failingStore{failingPutStore{store, currentFailure}} }
	options := nodetest.Options{WrapStore: wrapStore, Settings: []string{"upload_age=30s"}, MemoryLimit: 128 << 20}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.PutValue("value", "key")
		c.Sleep(5 * time.Second)
		full := c.Nodes[1]
		c.KillNode(full)
		full.DiskLimit = 16 << 20
		c.StartNode(full)
		c.Sleep(10 * time.Second)
		*currentFailure, currentFailure = failure, new(error)
		value := make([]byte, 1<<20)
		for index := range value {
			value[index] = byte(c.Random().Uint32())
		}
		for index := range 60 {
			c.PutValue(string(value), fmt.Sprint("key", index))
		}
		c.Sleep(time.Minute)
		if c.GetStatus().OutOfSpaceCount == 0 {
			t.Fatal("the full node is not behind")
		}
		test(c)
	})
}

func TestLaggingFullNodeBlocksRestartsInAnOutage(t *testing.T) {
	runWithLaggingFullNode(t, objstore.ErrThrottled, func(c *nodetest.Cluster) {
		for range 2 {
			if admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(time.Minute)) == nil || c.Nodes[1].IsReady() {
				t.Error("wait-ready or the full node's probe passes, although the end of the outage would end the lag")
			}
			c.KillNode(c.Nodes[1])
			c.StartNode(c.Nodes[1])
			c.Sleep(time.Second)
			if c.Nodes[1].IsReady() {
				t.Error("the full node's probe passes after its restart")
			}
		}
	})
}

func TestLaggingFullNodeDoesNotBlockTheRestartThatReplacesARevokedKey(t *testing.T) {
	for _, nodeIndexes := range [][]int{{0, 1, 2}, {1, 2, 0}} {
		t.Run(fmt.Sprint(nodeIndexes), func(t *testing.T) {
			runWithLaggingFullNode(t, objstore.ErrMisconfigured, func(c *nodetest.Cluster) {
				isStopping, lastAcknowledged := false, ""
				c.Go(func() {
					for index := 0; !isStopping; index++ {
						value := fmt.Sprint(index)
						if put := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("key0"), Value: []byte(value)}, c.Now().Add(30*time.Second)); put.Status == kv.StatusOK {
							lastAcknowledged = value
						} else if put.Status != kv.StatusDiskLimit {
							t.Errorf("a put ended with status %q: %s", put.Status, put.Message)
						}
						if get := c.GetKey("key0"); string(get.Value) != lastAcknowledged {
							t.Errorf("a get ended with status %q and %d bytes, expected %q", get.Status, len(get.Value), lastAcknowledged)
						}
						c.Sleep(20 * time.Millisecond)
					}
				})
				for _, nodeIndex := range nodeIndexes {
					c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(2*time.Minute)))
					member := c.Nodes[nodeIndex]
					member.HandOverLeadership(c.Now().Add(5 * time.Second))
					member.RecordShutdown(c.Now().Add(3 * time.Second))
					c.KillNode(member)
					c.Sleep(5 * time.Second)
					c.RequireNoError(new(c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("key")}, c.Now().Add(time.Second))).GetError())
					c.StartNode(member)
				}
				c.RequireNoError(admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(2*time.Minute)))
				c.WaitUntil("the full node has caught up", func() bool { return c.GetStatus().OutOfSpaceCount == 0 })
				isStopping = true
				c.Sleep(time.Second)
				c.PutValue("value", "key0")
				c.RequireContents()
			})
		})
	}
}
