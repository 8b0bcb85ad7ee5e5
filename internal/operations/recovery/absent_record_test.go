package recovery_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// The majority returns before the conditional put whose name contains namePart, and is killed after its first write.
func TestRecoveryKeepsWritesOfMajorityThatReturnsWithoutOwnerRecord(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	for _, outageName := range []string{"pause", "partition", "restart", "partition after a restart"} {
		for _, namePart := range []string{"/takeover-", "/fence-", "/owner", "/fence-lost-"} {
			t.Run(outageName+" until "+namePart, func(t *testing.T) {
				runWithInterceptedPuts(t, func(c *nodetest.Cluster, interceptor *putInterceptor) {
					ownerPrefix := c.ReadSystemState().ClusterID.String() + "/owner"
					endOutage, isAcknowledged, hasReturned := loseMajority(c, outageName), false, false
					for _, object := range c.Bucket.ListObjects(ownerPrefix) {
						c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
					}
					*interceptor = putInterceptor{namePart, func(body []byte) []byte {
						endOutage()
						isAcknowledged, hasReturned = tryPutNewValue(c), true
						killRunningNodes(c, c.Nodes[:2]...)
						return body
					}}
					err := recovery.Client{Router: c.NewRouter()}.RecoverRanges(nil)
					if isFenced := namePart == "/fence-lost-"; !hasReturned || isAcknowledged == isFenced || (err == nil) != isFenced {
						t.Fatalf("RecoverRanges returned %v with hasReturned=%t and isAcknowledged=%t", err, hasReturned, isAcknowledged)
					}
					requireLastAcknowledgedValue(t, c, isAcknowledged)
				})
			})
		}
	}
}

// Only the third node's snapshot starts, so the fence of the interrupted command is the first owner record after the return.
func TestInterruptedRecoveryPreservesReturnToSnapshots(t *testing.T) {
	for _, isFenceTruncated := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.SetSetting("recovery_points", "10")
			c.PutValue("snapshot", "a", "b")
			publishAll(c)
			c.Sleep(time.Second)
			ownerName := ownership.GetObjectName(c.ReadSystemState().ClusterID)
			restored := c.CopyCluster(nodetest.CopyOptions{KeepsAddresses: true})
			expectedPointCount := len(c.ReadSystemState().Recovery.Points)
			publishAbandonedPoints(c)
			restored.Nodes = restored.Nodes[2:]
			returnToSnapshots(c, restored)
			c.Sleep(5 * time.Second)
			c.RequireNoError(admin.ConfirmDisks(restored.Router, []keyspace.NodeID{restored.Nodes[0].GetNodeID()}, true, c.GetDeadline()))
			interrupted := restored.NewFilteredRouter(func(request *kv.Request) error {
				if request.Method == "recovery.create_system_range" {
					return errors.New("the command was interrupted")
				}
				return nil
			})
			err := recovery.Client{Router: interrupted, Deadline: c.GetDeadline()}.RecoverRanges(nil)
			if !strings.Contains(fmt.Sprint(err), "rebuild the system range") {
				t.Fatalf("RecoverRanges returned %v, expected the interruption", err)
			}
			fence, err := c.Bucket.Get(ownerName, 0, -1, c.GetDeadline())
			if c.RequireNoError(err); isFenceTruncated {
				c.RequireNoError(c.Bucket.Put(ownerName, fence[:len(fence)/2], c.GetDeadline()))
			}
			c.RequireNoError(newClient(restored).RecoverRanges(nil))
			restored.RequireContents()
			points, err := newClient(restored).ListPoints()
			if c.RequireNoError(err); len(points) != expectedPointCount {
				t.Errorf("isFenceTruncated %t: the listed points are %+v, expected %d", isFenceTruncated, points, expectedPointCount)
			}
		})
	}
}
