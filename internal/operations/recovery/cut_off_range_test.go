package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

// The target's last range has its majority on two nodes that are cut off from the system range.
func TestClusterRecoveryKeepsWriteOfCutOffRange(t *testing.T) {
	nodetest.Run(t, nodetest.Options{NodeCount: 5}, func(c *nodetest.Cluster) {
		c.PutValue("value", "a")
		publishAll(c)
		sourceID := c.ReadSystemState().ClusterID
		killNodes(c, c.Nodes...)
		next := c.StartEmptyCluster("next-")
		next.SetSetting("auto_balance", "false")
		next.SplitAt("m")
		reconnect := next.CutOffLastRange()
		var put kv.Response
		c.GoAfter(20*time.Second, func() {
			put = next.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte("z"), Value: []byte("kept")}, c.Now().Add(5*time.Second))
			reconnect()
		})
		err := newClient(next).RecoverCluster(sourceID, 0)
		if c.RequireNoError(put.GetError()); !errors.Is(err, backup.ErrNotEmpty) || string(next.GetKey("z").Value) != "kept" {
			t.Errorf("the recovery returned %v and z=%q, expected %v and the value kept", err, next.GetKey("z").Value, backup.ErrNotEmpty)
		}
	})
}
