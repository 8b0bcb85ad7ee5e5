package test

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
)

func TestBackupOnNodesRestoresAfterExpiry(t *testing.T) {
	c, url := startCluster(t, clusterOptions{}), "s3://"+s3sim.DefaultBucket+"/backups"
	runWithBucket := func(arguments ...string) map[string]any {
		return decodeJSON[map[string]any](t, c.runCommand(slices.Concat(arguments, []string{
			"--json", "--s3-endpoint", c.GetObjectStoreEndpoint(), "--s3-path-style", "--s3-access-key=test", "--s3-secret-key=test",
		})...))
	}
	for _, value := range []string{"old", "new"} {
		c.runCommand("put", "key", value)
		c.runCommand("range", "tier")
		c.runCommand("range", "compact")
		if report := runWithBucket("backup", "create", "--to", url); report["copied_on_nodes"] != 1.0 || report["complete"] != true {
			t.Errorf("the backup reports %v, expected a complete one with one object copied on the nodes", report)
		}
	}
	c.tryCommand("backup", "expire", "--to", "file://"+t.TempDir()).requireFailure(t, 2, "--keep")
	if report := runWithBucket("backup", "expire", "--to", url, "--keep=1", "--older-than=1d"); report["deleted_objects"] != 0.0 {
		t.Errorf("the expiry of recent backups reports %v", report)
	}
	if report := runWithBucket("backup", "expire", "--to", url, "--keep=1"); report["deleted_objects"] != 1.0 {
		t.Errorf("the expiry reports %v, expected one deleted object", report)
	}
	c.runCommand("delete", "key")
	// In a new GC epoch, the restored object has a name that the bucket lacks.
	c.runCommand("gc", "run")
	report := runWithBucket("restore", "--from", url)
	if value := c.runCommand("get", "key"); value != "new\n" || report["copied_on_nodes"] != 1.0 {
		t.Errorf("the restore reports %v and gives the value %q", report, value)
	}
}
