package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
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

func TestRepeatedClusterRecoveryAdoptsRulesOfItsOwnPoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
		source.SetRetention("m/", 365*24*time.Hour)
		expected, pointID := source.ReadSystemState().Retention.Rules, publishPoint(source)
		source.SetRetention("m/", time.Hour)
		source.SetRetention("n/", time.Hour)
		sourceID := source.ReadSystemState().ClusterID
		c, commands := prepareRestore(t, source)
		err := commands["recover cluster"](c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Method == "control.change_user" {
				return errors.New("the command was interrupted")
			}
			return nil
		}))
		if ruleCount := len(c.ReadSystemState().Retention.Rules); err == nil || ruleCount != 2 {
			t.Fatalf("the first command gave error %v and %d rules, expected an interruption after the adoption of 2", err, ruleCount)
		}
		c.RequireNoError(newClient(c).RecoverCluster(sourceID, pointID))
		if actual := c.ReadSystemState().Retention; !slices.Equal(actual.Rules, expected) || !actual.IsPaused {
			t.Errorf("the rules are %v with IsPaused %t, expected the paused rules %v", actual.Rules, actual.IsPaused, expected)
		}
	})
}

func TestNoCompactionPrecedesTheAdoptionOfRetentionRules(t *testing.T) {
	for _, name := range []string{"recover cluster", "restore"} {
		nodetest.Run(t, newRangeOptions(3), func(source *nodetest.Cluster) {
			source.SetRetention("m/", 1000*time.Second)
			for index := range 5 {
				source.PutValue("value", fmt.Sprint("m/1/", index), fmt.Sprint("m/2/", index))
				source.TierAll()
				source.Sleep(150 * time.Second)
			}
			c, commands := prepareRestore(t, source)
			c.RequireNoError(commands[name](newPausingRouter(t, c, "retention.change_rules", func() { c.Sleep(30 * time.Second) })))
			if runCount := len(c.GetManifest().Runs); runCount != 5 {
				t.Errorf("%s has left %d runs, expected one for each of the 5 write times", name, runCount)
			}
		})
	}
}
