package multiraft_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func TestMovesToSmallDisksKeepLastCopiesOfLostObject(t *testing.T) {
	const smallDiskLimit = 4 << 20
	runCluster(t, nodetest.Options{LogLevel: slog.LevelError + 1}, func(c testCluster) {
		sourceIDs := new(c.describeRange(leftKey).Descriptor).ListNodes()
		var targets []*nodetest.Member
		for range sourceIDs {
			target := c.AddNode()
			c.WaitUntil("the node is ready", target.IsReady)
			target.DiskLimit = smallDiskLimit
			c.restartNode(target)
			targets = append(targets, target)
		}
		c.uploadGeneration(func() { c.putUntilFailure("c/", smallDiskLimit) })
		c.Sleep(quietPeriod)
		c.deleteNewestObject()
		for index, target := range targets {
			c.RequireNoError(admin.MoveReplica(c.Router, leftID, sourceIDs[index], target.GetNodeID(), c.GetDeadline()))
		}
		c.Sleep(time.Minute)
		c.RequireContents()
	})
}
