package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

func TestAdoptedRetentionRulesRemoveNothingUntilResumed(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			c.SetRetention("m/", 20*time.Second)
			c.PutValue("value", "a", "m/1")
			_, expected := publishAll(c)
			sourceID, options := c.ReadSystemState().ClusterID, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
			_, err := backup.Create(c.Router, options)
			c.RequireNoError(err)
			killNodes(c, c.Nodes...)
			next := c.StartEmptyCluster("next-")
			if isRestore {
				_, err = backup.Restore(next.Router, backup.RestoreOptions{Options: options})
			} else {
				err = newClient(next).RecoverCluster(sourceID, 0)
			}
			c.RequireNoError(err)
			next.RevertExpected(keyspace.UserSpan, expected)
			c.Sleep(time.Minute)
			next.RequireContents()

			command := system.ChangeRetention{Sequence: next.ReadSystemState().Retention.Sequence, EndsPause: true}
			c.RequireNoError(retention.ChangeRules(next.Router, command, c.GetDeadline()))
			c.Sleep(5 * time.Second)
			next.ExpectAbsent("m/1")
			next.RequireContents()
		})
	}
}
