package backup_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func TestDelayedRestoreDoesNotBeginAfterAbort(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		delayed := system.Restore{Sequence: c.ReadSystemState().Restore.Sequence + 1, BackupID: "backup"}
		if aborted, err := backup.AbortRestore(c.Router, c.GetDeadline()); err != nil || aborted.IsActive() {
			t.Fatalf("AbortRestore returned %+v and %v, expected no restore", aborted, err)
		}
		if _, err := admin.SetRestore(c.Router, delayed, c.GetDeadline()); err == nil {
			t.Error("the first request of an interrupted restore has taken the cluster out of service after the abort")
		}
	})
}
