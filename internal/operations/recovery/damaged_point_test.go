package recovery_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// publishDamagedPoint returns a point that names a deleted object, which holds key "a".
func publishDamagedPoint(c *nodetest.Cluster) (pointID keyspace.GCEpoch, objectName string) {
	c.PutValue("value", "a")
	pointID, _ = publishAll(c)
	objectName = c.ListDataObjects()[0].Name
	c.RequireNoError(c.Bucket.Delete([]string{objectName}, c.GetDeadline()))
	return pointID, objectName
}

func TestNewestPointHasTablesThatVerifyRepaired(t *testing.T) {
	nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
		publishDamagedPoint(c)
		if problems := c.FindProblems(); len(problems) != 1 || !problems[0].IsRepaired {
			t.Fatalf("verify found %v, expected one repaired object", problems)
		}
		expected := c.CopyExpected()
		c.DeleteRange(keyspace.UserSpan)
		newest, _ := c.ReadSystemState().Recovery.GetNewestPoint()
		c.RequireNoError(newClient(c).RecoverSpan(keyspace.UserSpan, newest.ID))
		c.RevertExpected(keyspace.UserSpan, expected)
		c.RequireIntact()
	})
}

func TestSpanRecoveryKeepsLastCopyOfDamagedTable(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		nodetest.Run(t, nodetest.Options{LogLevel: slog.LevelError}, func(c *nodetest.Cluster) {
			pointID, objectName := publishDamagedPoint(c)
			if isRepaired {
				c.FindProblems()
				c.EvictAll()
			}
			if err := newClient(c).RecoverSpan(keyspace.UserSpan, pointID); err == nil || !strings.Contains(err.Error(), objectName) {
				t.Fatalf("isRepaired %t: the recovery gave error %v, expected one that names %s", isRepaired, err, objectName)
			}
			if c.RequireContents(); c.ReadSystemState().Recovery.Pin.IsActive() {
				t.Errorf("isRepaired %t: the damaged point is still pinned", isRepaired)
			}
			c.RequireNoError(newClient(c).RecoverSpan(keyspace.Span{Start: "b"}, pointID))
			c.FindProblems()
			c.RequireIntact()
		})
	}
}
