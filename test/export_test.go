package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/client/direct"
	"github.com/curlew-grid/tierkv/internal/operations/export"
)

// startClusterWithBill returns a cluster whose snapshot "bill" has two months of two meters, which later writes have changed.
func startClusterWithBill(t *testing.T) *testCluster {
	c := startCluster(t, clusterOptions{})
	for _, commandLine := range []string{
		"key-group set --prefix m/ --components 2", "range split m/2/", "put m/1/h/01 1", "put m/1/h/02 2", "range tier",
		"put m/2/h/01 3", "put m/2/h/02 4", "put other 5", "snapshot create bill --ttl 1h --prefix m/", "put m/1/h/02 9",
	} {
		c.runCommand(strings.Fields(commandLine)...)
	}
	return c
}

func TestExportCommand(t *testing.T) {
	c, directory := startClusterWithBill(t), t.TempDir()
	s3Flags := " --s3-path-style --s3-access-key test --s3-secret-key test --s3-endpoint " + c.GetObjectStoreEndpoint()
	requireExport := func(name, flags string, exitCode int, text string) {
		t.Helper()
		if name != "" {
			flags += " --to file://" + filepath.Join(directory, name)
		}
		result := c.tryCommand(strings.Fields("export " + flags)...)
		if result.exitCode != exitCode || !strings.Contains(result.output+result.errorOutput, text) {
			t.Fatalf("export %s gave %+v, expected exit code %d and %q", flags, result, exitCode, text)
		}
	}
	requireFile := func(name, expected string) {
		t.Helper()
		if actual, err := os.ReadFile(filepath.Join(directory, name)); string(actual) != expected {
			t.Errorf("%s has %q (error %v), expected %q", name, actual, err, expected)
		}
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "spans"), []byte(`{"prefix": "m/2/h/02"}`+"\r\n"+`{"end": "m/1/h/02"}`), 0o600))
	requireExport("csv", "--snapshot bill --format csv --group-prefix h/02 --part 2/2", 0, "Other parts have not finished")
	requireExport("csv", "--snapshot bill --format csv --group-prefix h/02 --part 1/2", 0, "Exported 2 rows")
	requireFile("csv/part-00000-00000.csv", `"key","value"`+"\nm/1/h/02,2\nm/2/h/02,4\n")
	requireExport("csv", "--snapshot bill --format csv", 2, "another snapshot, selection")
	requireExport("jsonl", "--snapshot bill --format jsonl --json --spans "+filepath.Join(directory, "spans"), 0, `"complete":true`)
	requireFile("jsonl/part-00000-00000.jsonl", `{"key":"m/1/h/01","value":"1"}`+"\n"+`{"key":"m/2/h/02","value":"4"}`+"\n")
	requireExport("empty", "--snapshot bill --format csv --prefix m/3/", 0, "Exported 0 rows")
	requireFile("empty/part-00000-00000.csv", `"key","value"`+"\n")
	for flags, text := range map[string]string{
		"": "--snapshot is missing", "--snapshot other": "no snapshot", "--snapshot bill --format xml": "--format", "--snapshot bill --part 0/2": "--part",
		"--snapshot bill --prefix other": "only the keys with prefix", "--snapshot bill --direct": "--s3-bucket", "--snapshot bill --group-start b --group-end a": "above end",
		"--snapshot other --direct --s3-bucket tierkv" + s3Flags: "no snapshot",
	} {
		requireExport("refused", flags, 2, text)
	}

	secondShard := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		t.Errorf("the second server of the list got %s %s", request.Method, request.URL)
		response.WriteHeader(http.StatusForbidden)
	}))
	defer secondShard.Close()
	requireExport("", "--snapshot bill --file-size 1 --to s3://tierkv/whole"+s3Flags+","+secondShard.URL, 0, "Exported 4 rows in 4 files")

	c.killNodes(c.Nodes...)
	directFlags := "--snapshot bill --direct --s3-bucket tierkv" + s3Flags
	requireExport("", directFlags+" --to s3://tierkv/exports", 0, "The export is complete")
	requireExport("", directFlags+" --to s3://tierkv/exports", 0, "1 of 1 partitions were already finished")
	requireExport("parquet", directFlags, 0, "Exported 4 rows")
	var manifest export.Manifest
	data, err := os.ReadFile(filepath.Join(directory, "parquet", export.ManifestName))
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &manifest)))
	rows, err := parquet.ReadFile[struct {
		Key   []byte `parquet:"key"`
		Value []byte `parquet:"value"`
	}](filepath.Join(directory, "parquet", manifest.Files[0].Name))
	if actual := fmt.Sprintf("%s", rows); err != nil || manifest.RowCount != 4 || actual != "[{m/1/h/01 1} {m/1/h/02 2} {m/2/h/01 3} {m/2/h/02 4}]" {
		t.Errorf("the export %+v has %s (error %v)", manifest, actual, err)
	}
}

func TestDirectReaderNeedsNoNode(t *testing.T) {
	c := startClusterWithBill(t)
	c.killNodes(c.Nodes...)
	ctx, config := newOperationContext(t), direct.Config{Endpoint: c.GetObjectStoreEndpoint(), Bucket: "tierkv", UsePathStyle: true, AccessKey: "test", SecretKey: "test"}
	if _, err := direct.OpenSnapshot(ctx, config, "other"); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("opening an unknown snapshot gave %v", err)
	}
	snapshot, err := direct.OpenSnapshot(ctx, config, "bill")
	requireNoError(t, err)
	partitions, err := snapshot.ListPartitions(ctx, direct.Span{})
	requireNoError(t, err)
	var entries []client.Entry
	for entry, err := range snapshot.Scan(ctx, direct.ScanOptions{Spans: partitions, GroupSpans: []direct.Span{direct.NewPrefixSpan([]byte("h/02"))}}) {
		requireNoError(t, err)
		entries = append(entries, entry)
	}
	if actual := fmt.Sprintf("%s", entries); actual != "[{m/1/h/02 2} {m/2/h/02 4}]" {
		t.Errorf("the scan gave %s", actual)
	}
	for key, expected := range map[string]error{"m/2/h/01": nil, "m/2/h/0": client.ErrNotFound, "other": client.ErrInvalidArgument, "": client.ErrInvalidArgument} {
		if value, err := snapshot.Get(ctx, []byte(key)); !errors.Is(err, expected) || err == nil && !slices.Equal(value, []byte("3")) {
			t.Errorf("get %q gave %q and error %v, expected %v", key, value, err, expected)
		}
	}
	c.ObjectStore.Kill()
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := snapshot.Get(cancelled, []byte("m/1/h/01")); !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a cancelled get without a bucket gave %v", err)
	}
}
