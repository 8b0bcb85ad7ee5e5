package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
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
	requireResult(run+" --max-rejected 1", 2, "needs --reject-file")
	requireResult(run+" --max-rejected 1 --reject-file "+path, 2, "would replace the input")
	requireResult("batch write --file "+path, 2, "tierkv import")
	requireNoError(t, os.WriteFile(path+".jsonl", []byte(`{"key": "a", "value": ""}`), 0o600))
	if result := c.tryCommand("batch", "write", "--progress", "--file", path+".jsonl"); result.output != "" || !strings.HasPrefix(result.errorOutput, "1 lines succeeded") {
		t.Errorf("batch write --progress gave %+v", result)
	}
	requireResult(run+" --dry-run", 0, "would import 1 rows", "m/1\t10\n")
	requireResult("get m/3", 1, "")
	requireResult(run, 0, "Imported 1 rows", " 1 hidden by existing keys with another value", " 1 hidden by deletions", "The import has ended")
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
	var summary client.ImportSummary
	options.KeepOpen = true
	options.ReportSummary = func(reported client.ImportSummary) { summary = reported }
	c.runCommand("put", "n/1", "live")
	requireNoError(t, goClient.Import(ctx, options, func(yield func(client.Entry, error) bool) {
		_ = yield(client.Entry{Key: []byte("n/1")}, nil) && yield(client.Entry{Key: []byte("n/2")}, nil) && yield(client.Entry{Key: []byte("n/2")}, nil)
	}))
	if expected := (client.ImportSummary{ReadCount: 3, RepeatedCount: 1, IsCompared: true, AddedCount: 1, DifferentCount: 1}); summary != expected {
		t.Errorf("the summary is %+v, expected %+v", summary, expected)
	}
	requireResult("import status --json", 0, `"state":"open"`)
	requireNoError(t, goClient.FinishImport(ctx, options.Prefix))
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

// writeLocalYear writes each quarter of an hour of 2023 for two meters, as a German portal does. The load is constant
// at night, so that the rows of the repeated hour are equal. It returns the expected scan of each meter.
func writeLocalYear(t *testing.T, path string) (expectedRows string, expectedWh int) {
	zone, err := rowtemplate.LoadTimeZone("Europe/Berlin")
	requireNoError(t, err)
	var text, rows strings.Builder
	text.WriteString("Verbrauch 2023\r\n\r\nZ\xe4hler;Datum;von;bis;kWh;kWh;\r\n")
	for start := time.Date(2023, 1, 1, 0, 0, 0, 0, zone); start.Year() == 2023; start = start.Add(15 * time.Minute) {
		wh := 1005
		if start.Hour() > 5 {
			wh = int(start.Unix() / 900 * 7919 % 3000)
		}
		expectedWh += wh
		fmt.Fprintf(&rows, "m/METER/%s\t%d\n", start.UTC().Format("20060102150405"), wh)
		for meter := 1; meter <= 2; meter++ {
			fmt.Fprintf(&text, "%d;%s;%s;0;%d,%03d\r\n", meter, start.Format("02.01.2006;15:04"), start.Add(15*time.Minute).Format("15:04"), wh/1000, wh%1000)
		}
	}
	text.WriteString("1;01.01.2024;00:00;00:15;0;-\r\nSumme;;;;0;1\r\n")
	requireNoError(t, os.WriteFile(path, []byte(text.String()), 0o600))
	return rows.String(), expectedWh
}

func TestYearOfLocalReadingsBillsToTheExactTotal(t *testing.T) {
	c, directory := startCluster(t, clusterOptions{}), t.TempDir()
	path, rejectPath := filepath.Join(directory, "year.csv"), filepath.Join(directory, "rejected.jsonl")
	expectedRows, expectedWh := writeLocalYear(t, path)
	arguments := []string{
		"import", "run", "--prefix", "m/", "--format", "csv", path, "--encoding", "windows-1252", "--footer", "Summe",
		"--key-template", "m/{{Zähler}}/{{Datum|join von|time dmy}}", "--value-template", "{{kWh#2|number comma|scale 1000}}",
		"--reject-file", rejectPath, "--max-rejected", "1", "--json",
	}
	if result := c.tryCommand(arguments...); result.exitCode != 2 || !strings.Contains(result.errorOutput, "--time-zone") {
		t.Fatalf("without a zone, the import gave %+v", result)
	}
	c.runCommand("range", "split", "m/1/202307")
	arguments = append(arguments, "--time-zone", "Europe/Berlin")
	const rowCount = 2 * 365 * 96
	summary := c.runCommand(append(arguments, "--keep-open")...)
	if expected := fmt.Sprintf(`"read":%d,"repeated":0,"rejected":1,"skipped":1,"added":%d,"hidden":0,`, rowCount+1, rowCount); !strings.Contains(summary, expected) {
		t.Errorf("the summary is %s, expected %s", summary, expected)
	}
	if rejected, err := os.ReadFile(rejectPath); err != nil || !strings.Contains(string(rejected), `"text":"1;01.01.2024;00:00;00:15;0;-"`) {
		t.Errorf("the reject file has %q, with the error %v", rejected, err)
	}
	for _, meter := range []string{"1", "2"} {
		actualRows, actualWh := c.runCommand("scan", "--prefix", "m/"+meter+"/"), 0
		for line := range strings.Lines(actualRows) {
			wh, err := strconv.Atoi(strings.Fields(line)[1])
			requireNoError(t, err)
			actualWh += wh
		}
		if actualWh != expectedWh || actualRows != strings.ReplaceAll(expectedRows, "METER", meter) {
			t.Errorf("meter %s has %d Wh, expected %d, or its readings have other times", meter, actualWh, expectedWh)
		}
	}
	c.runCommand("delete-range", "--prefix", "m/2/")
	summary = c.runCommand(append(arguments, "--keep-open")...)
	if expected := fmt.Sprintf(`"added":0,"hidden":%d,"hidden_by_equal_value":%d,`, rowCount, rowCount/2); !strings.Contains(summary, expected) {
		t.Errorf("the repeat's summary is %s, expected %s", summary, expected)
	}
	c.runCommand("import", "finish", "--prefix", "m/")
	if rows := c.runCommand("scan", "--prefix", "m/2/"); rows != "" {
		t.Errorf("the erased meter has the rows %.80q", rows)
	}
}
