package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/client"
)

func TestExportImportsIntoAnotherCluster(t *testing.T) {
	source, directory := startCluster(t, clusterOptions{}), t.TempDir()
	err := source.client.Import(newOperationContext(t), client.ImportOptions{Prefix: []byte("m/")}, func(yield func(client.Entry, error) bool) {
		for index := 3000; index > 0 && yield(client.Entry{Key: fmt.Appendf(nil, "m/%04d\xff,", index), Value: fmt.Appendf(nil, "\"%c\r\n", index)}, nil); {
			index--
		}
	})
	requireNoError(t, err)
	source.runCommand("put", "m/empty", "")
	source.runCommand("snapshot", "create", "all", "--ttl", "1h")
	expected := source.runCommand("scan", "--json")
	if lineCount := strings.Count(expected, "\n"); lineCount != 3001 {
		t.Fatalf("the source has %d keys, expected 3001", lineCount)
	}
	target := startAdditionalCluster(t, clusterOptions{})
	target.runCommand("range", "split", "m/1000", "m/2000")
	s3Flags := strings.Fields("--s3-path-style --s3-access-key test --s3-secret-key test --s3-endpoint " + source.GetObjectStoreEndpoint())
	for index, format := range []string{"parquet", "csv", "jsonl", "parquet"} {
		location := "file://" + filepath.Join(directory, format)
		if index == 3 {
			location = "s3://tierkv/export"
		}
		source.runCommand(append([]string{"export", "--snapshot", "all", "--format", format, "--to", location}, s3Flags...)...)
		arguments := append([]string{"import", "run", "--prefix", "m/", "--format", format, location + "/part-00000-00000." + format}, s3Flags...)
		if index > 0 {
			target.runCommand("delete-range", "--prefix", "m/")
			if result := target.tryCommand(arguments...); result.exitCode != 2 || !strings.Contains(result.errorOutput, "--allow-deleted-keys") {
				t.Fatalf("an import after a deletion gave %+v", result)
			}
			// All formats have the same rows, so this could be the repeat of a run whose result was lost.
			if result := target.tryCommand(append(arguments, "--allow-deleted-keys")...); result.exitCode != 2 || !strings.Contains(result.errorOutput, "has finished") {
				t.Fatalf("the repeat of a finished import gave %+v", result)
			}
			target.runCommand("import", "begin", "--prefix", "m/", "--allow-deleted-keys")
		}
		if target.runCommand(arguments...); target.runCommand("scan", "--json") != expected {
			t.Errorf("the rows from %s differ", location)
		}
	}
	target.runCommand("verify")
}

func TestImportCommands(t *testing.T) {
	c, path := startCluster(t, clusterOptions{}), filepath.Join(t.TempDir(), "readings.csv")
	requireResult := func(commandLine string, exitCode int, texts ...string) {
		t.Helper()
		result := c.tryCommand(strings.Fields(commandLine)...)
		for _, text := range texts {
			if result.exitCode != exitCode || !strings.Contains(result.output+result.errorOutput, text) {
				t.Fatalf("%s gave %+v, expected exit code %d and %q", commandLine, result, exitCode, text)
			}
		}
	}
	run := "import run --prefix m/ --format csv --key-template m/{{meter}} --value-template {{wh|number}} " + path
	requireResult("import begin --prefix m/", 0, "until one `import run` succeeds")
	requireResult("import status --json", 0, `[{"prefix":"m/","ranges":1,"ranges_with_rows":0,"state":"open"}]`)
	for _, commandLine := range []string{"put m/1 live", "delete m/2", "range tier --evict", "range compact"} {
		requireResult(commandLine, 0, "")
	}
	requireResult(run, 2, "no such file")
	requireNoError(t, os.WriteFile(path, []byte("Meter;Wh\r\n3;30\r\n1;10\r\n2;2,0\r\n"), 0o600))
	requireResult(run, 2, "readings.csv: line 4")
	requireResult("get m/3", 1, "")
	requireNoError(t, os.WriteFile(path, []byte("Meter;Wh\r\n3;30\r\n1;10\r\n2;20\r\n"), 0o600))
	requireResult("batch write --file "+path, 2, "tierkv import")
	requireNoError(t, os.WriteFile(path+".jsonl", []byte(`{"key": "a", "value": ""}`), 0o600))
	if result := c.tryCommand("batch", "write", "--progress", "--file", path+".jsonl"); result.output != "" || !strings.HasPrefix(result.errorOutput, "1 lines succeeded") {
		t.Errorf("batch write --progress gave %+v", result)
	}
	requireResult(run, 0, "Imported 3 rows", "The import has ended")
	requireResult("batch get m/1 m/2 m/3", 1, "m/1\tok\tlive\nm/2\tnot found\nm/3\tok\t30\n")
	requireResult("import abort --prefix m/", 1, "no import")
	requireResult(run+" --overwrite", 0, "Imported 3 rows")
	requireResult("batch get m/1 m/2", 0, "m/1\tok\t10\nm/2\tok\t20\n")

	ctx, goClient, options := newOperationContext(t), c.client, client.ImportOptions{Prefix: []byte("n/")}
	requireNoError(t, goClient.BeginImport(ctx, options))
	err := goClient.Import(ctx, options, func(yield func(client.Entry, error) bool) { yield(client.Entry{Key: []byte("other")}, nil) })
	if !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("a key outside the prefix gives the error %v", err)
	}
	requireNoError(t, goClient.AbortImport(ctx, options.Prefix))
	requireResult("import status --json", 0, "[]")
}

func TestImportHonoursRedisDeleteButNoRefusedDelete(t *testing.T) {
	c, path := startCluster(t, clusterOptions{}), filepath.Join(t.TempDir(), "rows.csv")
	requireNoError(t, os.WriteFile(path, []byte("key,value\nm/0,1\nm/1,1\nm/2,1\nm/refused,1\n"), 0o600))
	c.runCommand("import", "begin", "--prefix", "m/")
	for index, node := range c.Nodes {
		if count, err := dialRedis(t, node).Del(newOperationContext(t), fmt.Sprint("m/", index)).Result(); count != 0 || err != nil {
			t.Fatalf("DEL of an absent key counts %d, with the error %v", count, err)
		}
	}
	if result := c.tryCommand("delete", "m/refused", "--if-present"); result.exitCode != 1 {
		t.Fatalf("the conditional delete gave %+v", result)
	}
	c.runCommand("import", "run", "--prefix", "m/", "--format", "csv", path)
	if actual := c.runCommand("scan"); actual != "m/refused\t1\n" {
		t.Errorf("the rows are %q, expected only m/refused", actual)
	}
}
