package node_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

// distributeUserChange returns once every node has acknowledged change.
func distributeUserChange(c *nodetest.Cluster, change access.Change) {
	_, unacknowledged, err := admin.DistributeUserChange(c.Router, change, c.GetDeadline())
	c.RequireNoError(err)
	if len(unacknowledged) > 0 {
		c.RequireNoError(fmt.Errorf("nodes %v did not acknowledge the change of user %q", unacknowledged, change.Name))
	}
}

var (
	aliceToken = access.HashToken("token")
	aliceGrant = access.Grant{Prefix: "k", Rights: access.RightWrite}
)

// createWriter creates the user alice, and returns the Authorization of her writes.
func createWriter(c *nodetest.Cluster) *kv.Authorization {
	distributeUserChange(c, access.Change{Name: "alice", IsCreate: true})
	distributeUserChange(c, access.Change{Name: "alice", Grant: &aliceGrant})
	distributeUserChange(c, access.Change{Name: "alice", AddToken: &aliceToken})
	return auth.NewAuthenticator(c.Nodes[0], 0).NewCaller(nil).WithToken("token").GetAuthorization()
}

// The follower abandons the write before the change, so only the attempt that is in transit can take effect.
func TestForwardedWriteEndsWithRevocation(t *testing.T) {
	put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("alice")}
	for _, test := range []struct {
		write    kv.Request
		change   access.Change
		expected string
	}{
		{put, access.Change{Name: "alice", IsDelete: true}, "operator"},
		{put, access.Change{Name: "alice", RemoveToken: &aliceToken}, "operator"},
		{kv.Request{Kind: kv.KindDeleteRange, Key: []byte("k"), End: []byte("l")}, access.Change{Name: "alice", Revoke: &aliceGrant}, "operator"},
		{put, access.Change{Name: "other", IsCreate: true}, "alice"},
	} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			test.write.Authorization = createWriter(c)
			c.PutValue("initial", "key")
			ranges := c.ListRanges()
			leaderID := int(ranges[len(ranges)-1].Leader)
			var leader, follower *nodetest.Member
			for _, member := range c.Nodes {
				if int(member.GetNodeID()) == leaderID {
					leader = member
				} else {
					follower = member
				}
			}
			if response := follower.GetRouter().Execute(test.write, c.GetDeadline()); response.Status != kv.StatusOK {
				t.Errorf("the write that opens the stream has status %v, expected %v", response.Status, kv.StatusOK)
			}
			c.SetLinkFaults(nodetest.LinkFaults{RequestDelay: 400 * time.Millisecond}, follower, leader)
			operation := &router.Operation{Request: test.write, Deadline: c.GetDeadline(), Completer: router.CompleterFunc(func(*router.Operation) {})}
			follower.GetRouter().Submit(operation)
			c.Sleep(20 * time.Millisecond)
			follower.GetRouter().Cancel(operation)
			c.SetLinkFaults(nodetest.LinkFaults{}, follower, leader)
			distributeUserChange(c, test.change)
			c.PutValue("operator", "key")
			c.Sleep(10 * time.Second)
			if value := string(c.GetKey("key").Value); value != test.expected {
				t.Errorf("the value is %q after %+v, expected %q", value, test.change, test.expected)
			}
		})
	}
}

func TestWriteAtLatchEndsOnlyWithItsOwnUser(t *testing.T) {
	for deletedName, expected := range map[string]string{"alice": "old", "other": "new"} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			distributeUserChange(c, access.Change{Name: "other", IsCreate: true})
			put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("new"), Condition: kv.ConditionPresent, Authorization: createWriter(c)}
			c.PutValue("old", "key")
			c.Sleep(10 * time.Second)
			c.EvictAll()
			c.Bucket.SetFaults(objstore.Faults{LatencyP50: time.Second})
			if response := c.Router.Execute(put, c.Now().Add(200*time.Millisecond)); response.Status != kv.StatusUnknown {
				t.Errorf("the put has status %v, expected it to wait for the bucket", response.Status)
			}
			distributeUserChange(c, access.Change{Name: deletedName, IsDelete: true})
			c.Bucket.SetFaults(objstore.Faults{})
			c.Sleep(10 * time.Second)
			if value := string(c.GetKey("key").Value); value != expected {
				t.Errorf("the value is %q after the deletion of user %q, expected %q", value, deletedName, expected)
			}
		})
	}
}

func TestTokenRotationFailsNoContendedWrite(t *testing.T) {
	const writerCount, writeTimeout = 16, 10 * time.Second
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		authorization := createWriter(c)
		distributeUserChange(c, access.Change{Name: "other", IsCreate: true})
		c.PutValue("initial", "key")
		for index, member := range c.Nodes {
			c.SetLinkFaults(nodetest.LinkFaults{Delay: 40 * time.Millisecond}, member, c.Nodes[index+1:]...)
		}
		c.Sleep(10 * time.Second)
		endTime, failureCount := c.Now().Add(25*time.Second), 0
		c.RequireNoError(sched.RunParallel(c.Process, writerCount+1, writerCount+1, func(index int) error {
			put := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Value: []byte("new"), Condition: kv.ConditionPresent, Authorization: authorization}
			for c.Now().Before(endTime) {
				if index < writerCount {
					if c.Nodes[index%len(c.Nodes)].GetRouter().Execute(put, c.Now().Add(writeTimeout)).Status != kv.StatusOK {
						failureCount++
					}
					continue
				}
				token := new(access.HashToken(c.Now().String()))
				distributeUserChange(c, access.Change{Name: "other", AddToken: token})
				distributeUserChange(c, access.Change{Name: "other", RemoveToken: token})
				c.Sleep(time.Second)
			}
			return nil
		}))
		if failureCount > 0 {
			t.Errorf("%d writes failed, expected none", failureCount)
		}
	})
}
