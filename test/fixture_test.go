package test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
)

const (
	fixtureDirectory    = "testdata/fixtures"
	fixtureContentsName = "contents.json"
	fixtureBackupName   = "backup"
)

var fixtureName = flag.String("fixture-name", "", "make TestWriteFixture write "+fixtureDirectory+"/`NAME`.zip")

// fixtureContents is what a stored cluster held when it was killed. Old fixtures are never rewritten, so keep the field names.
type fixtureContents struct {
	ClusterID   string            `json:"cluster_id"`
	NodeIDs     []keyspace.NodeID `json:"node_ids"`
	RangeStarts []string          `json:"range_starts"`
	Settings    map[string]string `json:"settings"`
	// Values has the model keys that exist. The others were deleted.
	Values map[string]string `json:"values"`
	// ReaderToken may read the model keys, and nothing else.
	ReaderToken  string `json:"reader_token"`
	RevokedToken string `json:"revoked_token"`
	// PublishedValues is Values at the time of the backup and of the recovery point PointID. Releases without points have neither.
	PublishedValues map[string]string `json:"published_values,omitempty"`
	PointID         string            `json:"point_id,omitempty"`
	// HasFeatures is set if the cluster has what writeUploadedFeatures and writePendingFeatures store.
	HasFeatures bool `json:"has_features,omitempty"`
}

func openFixtureCluster(t *testing.T, dataDirectory string) *secureCluster {
	waitUntil(t, func() error {
		reservation, err := devcluster.ReservePortBlock(devcluster.FixtureBasePort)
		if err == nil {
			t.Cleanup(func() { _ = reservation.Close() })
		}
		return err
	})
	c := openSecureCluster(t, dataDirectory, devcluster.FixtureBasePort, "--allow-moved-upgrade")
	requireNoError(t, c.root.connectClient())
	c.client = c.root.goClient
	return c
}

// describeMetadata returns contents with the identities, boundaries and settings that the cluster has now.
func (c *secureCluster) describeMetadata(contents fixtureContents) fixtureContents {
	contents.NodeIDs, contents.RangeStarts, contents.Settings = nil, nil, maps.Clone(contents.Settings)
	for _, node := range c.Nodes {
		status, err := c.GetNodeStatus(node, getDeadline())
		requireNoError(c.t, err)
		contents.ClusterID, contents.NodeIDs = status.ClusterID.String(), append(contents.NodeIDs, status.NodeID)
	}
	for _, listed := range decodeJSON[[]listedRange](c.t, c.root.runCommand("range", "list", "--json")) {
		contents.RangeStarts = append(contents.RangeStarts, listed.Start)
	}
	for name := range contents.Settings {
		contents.Settings[name] = strings.TrimSpace(c.root.runCommand("config", "get", name))
	}
	return contents
}

// writeUploadedData leaves the newest version of some keys in each of the bucket, the block cache and uploaded hot tables.
func (c *secureCluster) writeUploadedData() *keyModel {
	model, runCommand := newKeyModel(c.testCluster), c.root.runCommand
	model.putKeys(1, "first object")
	runCommand("range", "tier", "--evict")
	runCommand("range", "split", getModelKey(200), getModelKey(400), getModelKey(800))
	model.putKeys(2, "second object")
	model.deleteKeys(3)
	runCommand("range", "tier", "--evict")
	runCommand("range", "compact", "--end", getModelKey(200))
	runCommand("range", "merge", getModelKey(400))
	runCommand("gc", "run", "--grace", "0s")
	model.checkKeys()

	model.putKeys(5, "uploaded hot table")
	model.deleteKeys(7)
	runCommand("range", "tier")
	return model
}

// writePendingData leaves the newest version of other keys in pending hot tables and in the WAL.
func (c *secureCluster) writePendingData(model *keyModel) {
	requireNoError(c.t, c.client.DeleteRange(newOperationContext(c.t), []byte(getModelKey(1000)), []byte(getModelKey(1100))))
	maps.DeleteFunc(model.values, func(key, _ string) bool { return key >= getModelKey(1000) && key < getModelKey(1100) })

	model.putKeys(11, "pending hot table")
	model.deleteKeys(13)
	c.setObjectStoreFaults(objstore.Faults{IsDown: true})
	if result := c.root.tryCommand("range", "tier", "--timeout", "3s"); result.exitCode == 0 {
		c.t.Fatal("range tier succeeded while the object store was down")
	}
	model.putKeys(17, "log")
	model.deleteKeys(19)
}

func TestWriteFixture(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("`make fixture NAME=...` runs this")
	}
	directory := makeTestDirectory(t)
	c := openFixtureCluster(t, directory)
	contents := fixtureContents{Settings: map[string]string{"hot_retention": "87600h", "auto_merge": "false", "disk_limit": "256MiB"}}
	for name, value := range contents.Settings {
		c.root.runCommand("config", "set", name, value)
	}
	model := c.writeUploadedData()
	c.writeUploadedFeatures()
	contents.HasFeatures = true
	contents.PublishedValues = maps.Clone(model.values)
	contents.PointID = fmt.Sprint(decodeJSON[map[string]any](t, c.root.runCommand("gc", "run", "--json"))["recovery_point"])
	c.root.runCommand("backup", "create", "--to", "file://"+filepath.Join(directory, fixtureBackupName))
	contents = c.describeMetadata(contents)

	// The release that opens the fixture must apply the following entries on this node, with the result that they had on the others.
	c.Nodes[2].Kill()
	_, reader := c.createUser("reader", "read", "key/")
	_, revoked := c.createUser("deleted", "read", "key/")
	c.root.runCommand("user", "delete", "deleted")
	c.root.runCommand("retention", "set", "--prefix", "other/", "36500d")
	contents.Settings["recovery_points"] = "100"
	c.root.runCommand("config", "set", "recovery_points", "100")
	c.root.runCommand("range", "split", getModelKey(1500))
	contents.RangeStarts = append(contents.RangeStarts, getModelKey(1500))
	c.writePendingFeatures()
	c.writePendingData(model)
	contents.ReaderToken, contents.RevokedToken, contents.Values = reader.Token, revoked.Token, model.values
	encoded, err := json.Marshal(contents)
	requireNoError(t, err)
	c.Kill()

	// Opening a cluster creates new certificates and ballast files.
	unneededPaths := []string{string(c.certificates), c.GetDescriptionPath(), c.ObjectStore.LogPath}
	for _, node := range c.Nodes {
		unneededPaths = append(unneededPaths, node.LogPath, filepath.Join(node.DataDirectory, ballast.FileName))
	}
	for _, path := range unneededPaths {
		requireNoError(t, os.RemoveAll(path))
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, fixtureContentsName), encoded, 0o600))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close()))
	requireNoError(t, os.WriteFile(filepath.Join(fixtureDirectory, *fixtureName+".zip"), archive.Bytes(), 0o600))
}

func TestStoredClustersOpen(t *testing.T) {
	skipUnlessLong(t)
	acquireClusterSlot(t)
	paths, err := filepath.Glob(fixtureDirectory + "/*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no fixture in %s (error %v)", fixtureDirectory, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
		t.Run(filepath.Base(path)+" backup and point", func(t *testing.T) { checkPublishedData(t, path) })
	}
}

func extractFixture(t *testing.T, path string) (directory string, contents fixtureContents) {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer archive.Close()
	directory = makeTestDirectory(t)
	requireNoError(t, os.CopyFS(directory, archive))
	encoded, err := os.ReadFile(filepath.Join(directory, fixtureContentsName))
	requireNoError(t, err)
	return directory, decodeJSON[fixtureContents](t, string(encoded))
}

func checkPublishedData(t *testing.T, path string) {
	directory, expected := extractFixture(t, path)
	if expected.PointID == "" {
		t.Skip("the fixture has neither a backup nor a recovery point")
	}
	target, url := startAdditionalCluster(t, clusterOptions{}), "file://"+filepath.Join(directory, fixtureBackupName)
	target.runCommand("backup", "verify", "--to", url)
	target.runCommand("restore", "--from", url)
	(&keyModel{cluster: target, values: expected.PublishedValues}).checkKeys()

	c := openFixtureCluster(t, directory)
	c.root.runCommand("recover", "span", "--prefix", "key/", "--point", expected.PointID)
	(&keyModel{cluster: c.testCluster, values: expected.PublishedValues}).checkKeys()
}

func checkFixture(t *testing.T, path string) {
	directory, expected := extractFixture(t, path)
	c := openFixtureCluster(t, directory)
	model := &keyModel{cluster: c.testCluster, values: maps.Clone(expected.Values)}
	model.checkKeys()
	c.root.runCommand("verify")
	c.checkFixtureTokens(expected)
	// A node that found its files corrupt would have joined under a new ID.
	if actual := c.describeMetadata(expected); !reflect.DeepEqual(actual, expected) {
		actual.Values, expected.Values = nil, nil
		t.Fatalf("the cluster has %+v, expected %+v", actual, expected)
	}

	if expected.HasFeatures {
		c.checkFixtureFeatures(expected)
	}
	waitUntil(t, func() error {
		if status := decodeJSON[upgrade.Status](t, c.root.runCommand("upgrade", "status", "--json")); status.ActiveVersion != version.PreviousCluster {
			return fmt.Errorf("the status is %+v, expected active version %d", status, version.PreviousCluster)
		}
		return nil
	})

	// This release must also rewrite the old tables, and mix its own with them.
	model.putKeys(23, "new release")
	c.root.runCommand("upgrade", "finalize")
	model.deleteKeys(29)
	c.root.runCommand("range", "merge", expected.RangeStarts[1])
	c.root.runCommand("range", "tier", "--evict")
	c.root.runCommand("range", "compact")
	// The stored cluster has moved to new addresses and directories.
	c.root.runCommand("gc", "unpin")
	if expected.HasFeatures {
		c.root.runCommand("gc", "run")
		c.checkFixtureSnapshot(expected)
		c.root.runCommand("snapshot", "delete", fixtureFeatureName)
	}
	c.root.runCommand("gc", "run", "--grace", "0s")
	model.checkKeys()
	c.root.runCommand("verify")
}

func (c *secureCluster) checkFixtureTokens(contents fixtureContents) {
	key, files := slices.Min(slices.Collect(maps.Keys(contents.Values))), certificate.Files{CA: c.root.Files.CA}
	reader, revoked := c.newCaller(rpc.Credentials{Files: files, Token: contents.ReaderToken}), c.newCaller(rpc.Credentials{Files: files, Token: contents.RevokedToken})
	requireNoError(c.t, reader.getValue(key).goClient)
	if err := reader.putValue(key, "denied").goClient; !errors.Is(err, client.ErrPermissionDenied) {
		c.t.Errorf("a put with the reader's token returned %v, expected ErrPermissionDenied", err)
	}
	if err := revoked.getValue(key).goClient; !errors.Is(err, client.ErrUnauthenticated) {
		c.t.Errorf("a get with the deleted user's token returned %v, expected ErrUnauthenticated", err)
	}
}
