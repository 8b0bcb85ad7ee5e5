package test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// backupReport is the output of `backup create --json` and `restore --json`.
type backupReport struct {
	ID          string `json:"id"`
	IsInstant   bool   `json:"instant"`
	RangeCount  int    `json:"ranges"`
	ObjectCount int    `json:"objects"`
	CopiedCount int    `json:"copied_objects"`
}

// destroyCluster kills the processes and deletes the disks and the bucket.
func (c *testCluster) destroyCluster() {
	c.t.Helper()
	for _, node := range c.Nodes {
		c.wipeNode(node)
	}
	c.ObjectStore.Kill()
	requireNoError(c.t, os.RemoveAll(c.ObjectStore.DataDirectory))
}

func (c *testCluster) scanAllKeys() map[string]string {
	c.t.Helper()
	contents := map[string]string{}
	for entry, err := range c.client.Scan(newOperationContext(c.t), client.ScanOptions{}) {
		requireNoError(c.t, err)
		contents[string(entry.Key)] = string(entry.Value)
	}
	return contents
}

// writeStaticKeys leaves a run of values under one of tombstones, and hot tombstones above both. It returns the keys that remain.
func (c *testCluster) writeStaticKeys(prefix string) map[string]string {
	c.t.Helper()
	ctx, contents := newOperationContext(c.t), map[string]string{}
	for index := range 40 {
		key := fmt.Sprintf("%s%02d", prefix, index)
		contents[key] = fmt.Sprint(rand.Uint64())
		requireNoError(c.t, c.client.Put(ctx, []byte(key), []byte(contents[key])))
	}
	for _, key := range []string{prefix + "07", prefix + "21"} {
		c.runCommand("range", "tier", "--evict")
		c.runCommand("delete", key)
		delete(contents, key)
	}
	c.runCommand("delete-range", "--prefix", prefix+"3")
	maps.DeleteFunc(contents, func(key, _ string) bool { return strings.HasPrefix(key, prefix+"3") })
	return contents
}

func TestBackupUnderLoadRestoresIntoNewCluster(t *testing.T) {
	skipUnlessLong(t)
	const splitterCount, backupCount = 4, 3
	eagerCollection := []string{"gc_interval=1s", "gc_grace=0s"}
	source := startCluster(t, clusterOptions{settings: append([]string{"auto_split=false", "auto_merge=false", "upload_age=300ms", "hot_retention=1s"}, eagerCollection...)})
	target := startAdditionalCluster(t, clusterOptions{settings: eagerCollection})
	// The target's object store also holds the backups, since it outlives the source.
	url := "s3://" + s3sim.DefaultBucket + "/backups"
	s3Flags := []string{"--s3-endpoint", target.GetObjectStoreEndpoint(), "--s3-path-style", "--s3-access-key", "test", "--s3-secret-key", "test", "--json"}
	staticContents := source.writeStaticKeys("static/")
	faults := objstore.Faults{LatencyP50: 5 * time.Millisecond, LatencyP99: 40 * time.Millisecond, ErrorRate: 0.05, PartialWriteRate: 0.05}
	source.setObjectStoreFaults(faults)
	target.setObjectStoreFaults(faults)
	load := source.startLoad(loadOptions{valuePadding: 100})

	var remainingCount atomic.Int64
	remainingCount.Store(1 << 40)
	group, ctx := errgroup.WithContext(t.Context())
	for workerIndex := range splitterCount {
		group.Go(func() error { return source.toggleBoundaries(ctx, workerIndex, splitterCount, &remainingCount) })
	}
	for _, action := range source.listMaintenanceActions() {
		group.Go(func() error {
			for ; remainingCount.Load() > 0 && ctx.Err() == nil; time.Sleep(time.Duration(rand.IntN(500)) * time.Millisecond) {
				if err := action(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	// The backups continue until each of these has advanced during one.
	unchangedMetrics := []string{"tierkv_splits_total", "tierkv_merges_total", "tierkv_gc_deleted_objects_total"}
	var startTime, endTime int64
	var created backupReport
	for index, deadline := 0, getDeadline(); index < backupCount || len(unchangedMetrics) > 0; index++ {
		if time.Now().After(deadline) {
			t.Fatalf("%v advanced during none of %d backups", unchangedMetrics, index)
		}
		load.waitForProgress(500)
		valuesBefore := map[string]float64{}
		for _, name := range unchangedMetrics {
			valuesBefore[name] = source.sumMetric(name)
		}
		startTime = load.getTime()
		result := source.tryCommand(append([]string{"backup", "create", "--to", url, "--concurrency", "1"}, s3Flags...)...)
		created, endTime = decodeJSON[backupReport](t, result.requireSuccess(t)), load.getTime()
		unchangedMetrics = slices.DeleteFunc(unchangedMetrics, func(name string) bool { return source.sumMetric(name) > valuesBefore[name] })
		t.Logf("%+v in %d rounds", created, strings.Count(result.errorOutput, "uploading ranges\n"))
	}
	remainingCount.Store(0)
	requireNoError(t, group.Wait())
	load.stopAndCheck()
	source.destroyCluster()

	runProgram(t, nil, append([]string{"backup", "verify", "--to", url}, s3Flags...)...).requireSuccess(t)
	if restored := decodeJSON[backupReport](t, target.runCommand(append([]string{"restore", "--from", url}, s3Flags...)...)); restored.ID != created.ID {
		t.Fatalf("restored backup %s, expected the newest, %s", restored.ID, created.ID)
	}
	target.setObjectStoreFaults(objstore.Faults{})
	target.waitUntilBucketIsExact()
	target.runCommand("verify")

	// Each restored key must be what a read could have returned between the start and the end of the backup.
	contents := target.scanAllKeys()
	for key := range load.operations {
		read := porcupine.Operation{ClientId: loadWorkerCount + 1, Input: registerOperation{value: contents[key]}, Call: startTime, Return: endTime}
		load.operations[key] = append(load.operations[key], read)
		delete(contents, key)
	}
	if key, result := load.findViolation(); result != porcupine.Ok {
		t.Errorf("the restored value of key %q is none that it had during the backup (%v)", key, result)
	}
	if !maps.Equal(contents, staticContents) {
		t.Errorf("the keys outside the load are %v, expected %v", contents, staticContents)
	}
}

// killCommandWhen starts a command against the cluster, and kills it once countObjects returns 2 or more.
func (c *testCluster) killCommandWhen(countObjects func() int, arguments ...string) {
	c.t.Helper()
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: 300 * time.Millisecond})
	command := exec.CommandContext(newOperationContext(c.t), getProgram(c.t), append(arguments, "--concurrency", "1")...)
	command.Env = append(devcluster.GetChildEnvironment(), "TIERKV_ENDPOINTS="+strings.Join(c.GetEndpoints(), ","))
	requireNoError(c.t, command.Start())
	waitUntil(c.t, func() error {
		if count := countObjects(); count < 2 {
			return fmt.Errorf("%d objects are copied, expected 2", count)
		}
		return nil
	})
	requireNoError(c.t, command.Process.Kill())
	if command.Wait() == nil {
		c.t.Fatalf("%v finished before it was killed", arguments)
	}
	c.setObjectStoreFaults(objstore.Faults{})
}

func (r commandResult) requireFailure(t *testing.T, exitCode int, message string) {
	t.Helper()
	if r.exitCode != exitCode || !strings.Contains(r.output+r.errorOutput, message) {
		t.Fatalf("result is %+v, expected exit code %d and %q", r, exitCode, message)
	}
}

func TestKilledBackupAndRestoreResume(t *testing.T) {
	skipUnlessLong(t)
	source := startCluster(t, clusterOptions{settings: []string{"auto_merge=false"}})
	target := startAdditionalCluster(t, clusterOptions{})
	directory := t.TempDir()
	url := "file://" + directory
	listObjectFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(directory, "objects", "*", "*"))
		requireNoError(t, err)
		return paths
	}
	contents := map[string]string{}
	for _, prefix := range []string{"a/", "b/", "c/", "d/"} {
		source.runCommand("range", "split", prefix)
		maps.Copy(contents, source.writeStaticKeys(prefix))
	}

	source.killCommandWhen(func() int { return len(listObjectFiles()) }, "backup", "create", "--to", url)
	target.tryCommand("restore", "--from", url).requireFailure(t, 1, "no complete backup")
	keptCount := len(listObjectFiles())
	resumed := decodeJSON[backupReport](t, source.runCommand("backup", "create", "--to", url, "--json"))
	source.runCommand("put", "new", "value")
	contents["new"] = "value"
	second := decodeJSON[backupReport](t, source.runCommand("backup", "create", "--to", url, "--json"))
	if resumed.CopiedCount != resumed.ObjectCount-keptCount || second.CopiedCount != 1 || second.ObjectCount != resumed.ObjectCount+1 {
		t.Errorf("the resumed backup is %+v and the second %+v, expected them to copy all but %d objects, and 1", resumed, second, keptCount)
	}
	source.tryCommand("restore", "--from", url).requireFailure(t, 3, "needs an empty cluster")
	source.destroyCluster()
	if listed := decodeJSON[[]backupReport](t, target.runCommand("backup", "list", "--to", url, "--json")); len(listed) != 2 || listed[1].ID != second.ID {
		t.Errorf("the list is %+v, expected two backups that end with %s", listed, second.ID)
	}

	path := listObjectFiles()[0]
	original, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, original[1:], 0o600))
	target.tryCommand("backup", "verify", "--to", url).requireFailure(t, 1, filepath.Base(path))
	target.tryCommand("restore", "--from", url).requireFailure(t, 1, filepath.Base(path))
	requireNoError(t, os.WriteFile(path, original, 0o600))

	target.killCommandWhen(func() int { return len(target.listDataObjects()) }, "restore", "--from", url)
	var put commandResult
	waitUntil(t, func() error {
		// The timeout can end during one of the retries. The final scan shows that no such attempt took effect.
		if put = target.tryCommand("put", "a/00", "lost", "--timeout", "1s"); put.exitCode == 4 {
			return fmt.Errorf("the outcome of the put is unknown: %s", put.errorOutput)
		}
		return nil
	})
	put.requireFailure(t, 3, "being restored")
	if output := target.tryCommand("status", "--json").output; !strings.Contains(output, "restore_in_progress") {
		t.Errorf("status is %s, expected the problem restore_in_progress", output)
	}
	target.killNodes(target.Nodes...)
	target.restartNodes(target.Nodes...)
	if restored := decodeJSON[backupReport](t, target.runCommand("restore", "--from", url, "--json")); restored.CopiedCount > restored.ObjectCount-2 {
		t.Errorf("the resumed restore is %+v, expected it to keep at least 2 objects", restored)
	}
	requireNoError(t, os.RemoveAll(directory))
	target.waitUntilBucketIsExact()
	target.runCommand("verify")
	if restored, rangeCount := target.scanAllKeys(), len(target.listRanges()); !maps.Equal(restored, contents) || rangeCount != second.RangeCount {
		t.Errorf("the cluster holds %v in %d ranges, expected %v in %d", restored, rangeCount, contents, second.RangeCount)
	}
}

func TestBackupAndRestoreNeedClusterAdmin(t *testing.T) {
	c, url := startSecureCluster(t), "file://"+t.TempDir()
	administrator, _ := c.createUser("administrator", "admin", "m/")
	c.root.runCommand("user", "grant", "administrator", "admin", "--all-keys")
	tenant, _ := c.createUser("tenant", "admin", "m/")
	c.waitUntilUsersAgree()
	administrator.runCommand("put", "m/1", "value")
	administrator.runCommand("backup", "create", "--to", url)
	administrator.runCommand("delete", "m/1")
	for _, arguments := range [][]string{{"backup", "create", "--to", url}, {"restore", "--from", url}, {"restore", "--abort"}} {
		tenant.tryCommand(arguments...).requireFailure(t, 3, "lacks the admin right on all keys")
	}
	administrator.runCommand("restore", "--from", url, "--with-users", "--with-settings")
	if output := tenant.runCommand("get", "m/1"); output != "value\n" {
		t.Errorf("the restored value is %q, expected %q", output, "value\n")
	}
}

func TestBackupThatTimesOutDuringItsUploadIsUnavailable(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("put", "key", "old")
	c.runCommand("range", "tier")
	c.setObjectStoreFaults(objstore.Faults{LatencyP50: 5 * time.Second})
	c.runCommand("put", "key", "new")
	if result := c.tryCommand("backup", "create", "--to", "file://"+t.TempDir(), "--timeout", "2s"); result.exitCode != 3 {
		t.Errorf("exit code %d, expected 3\n%s", result.exitCode, result.errorOutput)
	}
}
