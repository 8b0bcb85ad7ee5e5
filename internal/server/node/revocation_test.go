package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The sender gives up after the deletion, as the node of a deleted user does, so only the first attempt can take effect.
func TestWriteThatWaitsForBucketEndsWithChangeOfUsers(t *testing.T) {
	for _, isUserDeleted := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			authorization := createWriter(c)
			c.PutValue("old", "key")
			c.Sleep(10 * time.Second)
			c.EvictAll()
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
			put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("new"), Condition: kv.ConditionPresent, Authorization: authorization}
			if response := c.Router.Execute(put, c.Now().Add(200*time.Millisecond)); response.Status != kv.StatusUnknown {
				t.Errorf("the put has status %v, expected it to wait for the bucket", response.Status)
			}
			expected := "new"
			if isUserDeleted {
				_, _, err := admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
				c.RequireNoError(err)
				expected = "old"
			}
			c.Bucket.SetFaults(objstore.Faults{})
			c.Sleep(10 * time.Second)
			if value := string(c.GetKey("key").Value); value != expected {
				t.Errorf("the value is %q with isUserDeleted %t, expected %q", value, isUserDeleted, expected)
			}
		})
	}
}

func TestOvertakenWriteEndsWithChangeOfUsers(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		authorization := createWriter(c)
		c.PutValue("old", "key")
		c.Sleep(10 * time.Second)
		c.EvictAll()
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 5 * time.Second})
		put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("revoked"), Condition: kv.ConditionPresent, Authorization: authorization}
		if response := c.Router.Execute(put, c.Now().Add(200*time.Millisecond)); response.Status != kv.StatusUnknown {
			t.Errorf("the put has status %v, expected it to wait for the bucket", response.Status)
		}
		_, _, err := admin.DistributeUserChange(c.Router, access.Change{Name: "alice", IsDelete: true}, c.GetDeadline())
		c.RequireNoError(err)
		c.PutValue("new", "key")
		c.Bucket.SetFaults(objstore.Faults{})
		c.Sleep(10 * time.Second)
		if value := string(c.GetKey("key").Value); value != "new" {
			t.Errorf("the value is %q, expected \"new\"", value)
		}
	})
}
