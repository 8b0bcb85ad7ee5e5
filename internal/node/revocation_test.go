package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/access"
	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/objstore"
)

// The sender gives up after the deletion, as the node of a deleted user does, so only the first attempt can take effect.
func TestWriteThatWaitsForBucketEndsWithChangeOfUsers(t *testing.T) {
	for _, test := range []struct{ isUserDeleted, ignoresUsers bool }{{false, false}, {true, false}, {true, true}} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError, IgnoresUsers: test.ignoresUsers}, func(c *nodetest.Cluster) {
			_, _, err := admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsCreate: true}, c.GetDeadline())
			c.RequireNoError(err)
			c.PutValue("old", "key")
			c.Sleep(10 * time.Second)
			c.EvictAll()
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
			put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("new"), Condition: kv.ConditionPresent}
			if response := c.Router.Execute(put, c.Now().Add(200*time.Millisecond)); response.Status != kv.StatusUnknown {
				t.Errorf("the put has status %v, expected it to wait for the bucket", response.Status)
			}
			expected := "new"
			if test.isUserDeleted {
				_, _, err = admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
				c.RequireNoError(err)
				if !test.ignoresUsers {
					expected = "old"
				}
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.Sleep(10 * time.Second)
			if value := string(c.GetKey("key").Value); value != expected {
				t.Errorf("the value is %q with %+v, expected %q", value, test, expected)
			}
		})
	}
}

func TestOvertakenWriteEndsWithChangeOfUsers(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		_, _, err := admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsCreate: true}, c.GetDeadline())
		c.RequireNoError(err)
		c.PutValue("old", "key")
		c.Sleep(10 * time.Second)
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 5 * time.Second})
		put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("revoked"), Condition: kv.ConditionPresent}
		if response := c.Router.Execute(put, c.Now().Add(200*time.Millisecond)); response.Status != kv.StatusUnknown {
			t.Errorf("the put has status %v, expected it to wait for the bucket", response.Status)
		}
		_, _, err = admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
		c.RequireNoError(err)
		c.PutValue("new", "key")
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		if value := string(c.GetKey("key").Value); value != "new" {
			t.Errorf("the value is %q, expected \"new\"", value)
		}
	})
}
