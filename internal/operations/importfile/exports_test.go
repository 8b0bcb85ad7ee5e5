package importfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/charmap"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

// stageTexts returns the sorted rows of files with the given contents as "key=value", separated by spaces.
func stageTexts(t testing.TB, options Options, rejects *Rejects, contents ...string) (string, Counts, error) {
	t.Helper()
	return stageTextsWithRule(t, options, rejects, importsort.RequireEqual, contents...)
}

func stageTextsWithRule(
	t testing.TB, options Options, rejects *Rejects, rule importsort.DuplicateRule, contents ...string,
) (string, Counts, error) {
	t.Helper()
	parser, err := NewParser(options)
	if err != nil {
		return "", Counts{}, err
	}
	sorter, err := importsort.NewSorter(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer sorter.Close()
	sorter.Duplicates = rule
	var files []File
	for index, content := range contents {
		open := func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(content)), nil }
		files = append(files, File{fmt.Sprintf("in/file%d.csv.gz", index+1), open})
	}
	stager := Stager{Parser: parser, Sorter: sorter, MemoryLimit: 1 << 20, Rejects: rejects}
	input, counts, err := stager.StageFiles(t.Context(), files)
	var rows []string
	for reader := importapi.NewRowReader(len(input.Blocks), input.ReadBlock); reader.Next(); {
		key, value, _ := reader.GetEntry()
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
	}
	return strings.Join(rows, " "), counts, err
}

// requireRows takes the expected rows, or "error: " and a part of the message.
func requireRows(t *testing.T, options Options, expected string, contents ...string) {
	t.Helper()
	actual, _, err := stageTexts(t, options, nil, contents...)
	message, expectsError := strings.CutPrefix(expected, "error: ")
	if expectsError && err != nil && strings.Contains(err.Error(), message) {
		return
	}
	if err != nil || actual != expected {
		t.Errorf("%.300q gives %.300q and the error %v, expected %.300q", contents, actual, err, expected)
	}
}

func newCSVOptions(keyTemplate, valueTemplate string, csvOptions CSVOptions) Options {
	return Options{Format: rowformat.CSV, KeyTemplate: keyTemplate, ValueTemplate: valueTemplate, CSV: csvOptions}
}

func loadZone(t testing.TB, name string) *time.Location {
	zone, err := rowtemplate.LoadTimeZone(name)
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func TestTablesOfAnyShapeGiveTheirRows(t *testing.T) {
	const repeatedNames = "Start,Usage,Interval,Usage,Interval\n20240330,2.1,60min,0.56,15min\n"
	footer := CSVOptions{Footers: []string{"Total"}}
	for _, test := range []struct {
		key, value        string
		options           CSVOptions
		content, expected string
	}{
		{"{{Start}}", "{{Usage}}", CSVOptions{}, repeatedNames, "error: as {{#2}} or {{#4}}"},
		{"{{Start}}", "{{Usage#2}}", CSVOptions{}, repeatedNames, "20240330=0.56"},
		{"{{Start}}", "{{#4}}", CSVOptions{}, repeatedNames, "20240330=0.56"},
		{"{{#1}}", "{{#4}}", CSVOptions{}, repeatedNames, "20240330=0.56"},
		{"{{Meter #1}}", "{{#1}}", CSVOptions{}, "Meter,Meter #1\n1,2\n", "2=1"},
		{"{{#1}}", "{{#2}}", CSVOptions{}, "20240330,0.56\n", "20240330=0.56"},
		{"{{#1}}", "{{#2}}", CSVOptions{}, "sep=;\n\n1;0,5\n\n2;0,6", "1=0,5 2=0,6"},
		{"{{#1}}", "{{#2|number}}", CSVOptions{}, "1,2\n\n3,x\n", "error: may be a header or a row"},
		{"{{#1}}", "{{#2|number}}", CSVOptions{}, "1,2\n\n3,4\n5,x\n", "error: line 4: column"},
		{"{{#1}}", "{{#2}}", CSVOptions{}, "a,b\nc,d\n", "error: line 1 may be a header or a row"},
		{"{{#1}}", "{{#2}}", CSVOptions{}, "Date,00:30\n20240330,5\n", "error: line 1 may be a header or a row"},
		{"{{#1}}", "{{#2}}", CSVOptions{HasNoHeader: true, SkippedLineCount: 1}, "Title\na,b\nc,d\n", "a=b c=d"},
		{"{{#1}}", "{{#2|number|default null}}", CSVOptions{}, "MAC3,\nMAC4,5\n", "error: line 1 may be a header or a row"},
		{"{{#1}}", "{{#2|number}}", CSVOptions{}, "Meter,Usage (15 min)\nMAC4,5\n", "MAC4=5"},
		{"{{#1}}", "{{#3}}", CSVOptions{}, "1,2\n", `error: lack "#3"`},
		{"{{a}}", "{{#2}}", CSVOptions{HasNoHeader: true}, "1,2\n", "error: by position"},
		{"{{a}}", "{{b}}", CSVOptions{SkippedLineCount: 1}, "Name,Doe\na,b\n1,2\n", "1=2"},
		{"{{a}}", "{{b}}", CSVOptions{Delimiter: ' '}, "a   b\n 1  2 \n", "1=2"},
		{"{{@file}}/{{a}}", "{{b}}", CSVOptions{}, "a,b\n1,2\n\ufeffA,B\n# part 2\n3,4\n", "file1/1=2 file1/3=4"},
		{"{{a}}", "{{b}}", CSVOptions{}, "a;b;;\n1;2\n3;4;;;\n", "1=2 3=4"},
		{"{{a}}", "{{b}}", CSVOptions{}, "a,b\nx,2.5,\n", "x=2.5"},
		{"{{a}}", "{{b}}", CSVOptions{}, "a,b,note\nx,2,5,\n", "error: the row has 4 fields"},
		{"{{a}}", "{{b}}", CSVOptions{}, "a,b,,\nx,2,5\n", "error: needs quotes"},
		{"{{a}}", "{{b}}{{c}}", CSVOptions{AllowsShortRows: true}, "a,b,c\n1,2\n3,4,5", "1=2 3=45"},
		{"{{a}}", "{{b}}", CSVOptions{AllowsShortRows: true}, "a,b,c\n1,2", "error: may be truncated"},
		{"{{a}}", "{{b}}", footer, "a,b\n1,2\n\"Total\",2\nPrinted today\n", "1=2"},
		{"{{a}}", "{{b}}", footer, "a,b\n1,2\nTotal,2\n3,4\n", "error: line 4: \"3,4\" is a valid row below the footer in line 3"},
		{
			"{{Day|join @heading|time}}", "{{@number}}:{{@value}}", CSVOptions{FirstInterval: 2, LastInterval: 4},
			"Day,08:00,16:00,24:00,Sum\n2024-03-30,5,,7,12\n", "20240330080000=1:5 20240331000000=3:7",
		},
		{"{{#1}}/{{@number}}", "{{@value}}", CSVOptions{FirstInterval: 2, LastInterval: 3}, "1,5,6\n2,7,8\n", "1/1=5 1/2=6 2/1=7 2/2=8"},
		{"m/{{a}}", "{{b}}", CSVOptions{}, "a,b\n1,2\n,3\n", `error: line 3: column "a" gives a blank part of the key`},
		{"m/{{a|default}}", "{{b}}", CSVOptions{}, "a,b\n,3\n", "m/=3"},
		{"{{a}}", "{{b}}", CSVOptions{}, "PK\x03\x04", "error: ZIP archive"},
		{"{{a}}", "{{b}}", CSVOptions{}, "a\x00,\x00b\x00", "error: --encoding utf-16le"},
		{"{{Zähler}}", "{{b}}", CSVOptions{}, "Z\xe4hler,b\n", "error: --encoding windows-1252"},
	} {
		requireRows(t, newCSVOptions(test.key, test.value, test.options), test.expected, test.content)
	}
	options := newCSVOptions("{{Zähler}}", "{{b|json}}", CSVOptions{})
	options.Encoding = charmap.Windows1252
	requireRows(t, options, `1="€" 2="€"`, "Z\xe4hler,b\n1,\x80\n", "\ufeffZähler,b\n2,€\n")
}

// formatNight returns a file with the given local times of 29 October 2023, whose values count from 0.
func formatNight(clocks string) string {
	text := "time,wh\n"
	for index, clock := range strings.Fields(clocks) {
		text += fmt.Sprintf("2023-10-29 %s,%d\n", clock, index)
	}
	return text
}

func TestOrderOfRowsDecidesTheRepeatedHour(t *testing.T) {
	options := newCSVOptions("{{time|time|slice 8 12}}", "{{wh}}", CSVOptions{})
	options.TimeZone = loadZone(t, "Europe/Berlin")
	const refusal = "error: does not tell which occurrence"
	for clocks, expected := range map[string]string{
		"2:00 2:30 2:00 2:30 3:00":      "0000=0 0030=1 0100=2 0130=3 0200=4",
		"3:00 2:30 2:00 2:30 2:00":      "0000=4 0030=3 0100=2 0130=1 0200=0",
		"2:00 2:00 2:30 2:30 3:00":      "0000=0 0030=2 0100=1 0130=3 0200=4",
		"2:00 2:30 3:00 2:30 3:00":      "0000=0 0030=1 0100=2 0130=3 0200=4",
		"2:00 2:30 2:30 3:00 3:00":      "0000=0 0030=1 0100=3 0130=2 0200=4",
		"2:00 2:30 2:15 2:45 3:00":      "0000=0 0030=1 0115=2 0145=3 0200=4",
		"2:00 2:00 3:00":                "0000=0 0100=1 0200=2",
		"3:00 2:00 2:00":                "0000=2 0100=1 0200=0",
		"2:00 3:00 3:00":                "0000=0 0100=1 0200=2",
		"1:00 2:00 2:00":                "0000=1 0100=2 2300=0",
		"4:00 2:00 2:00":                "0000=2 0100=1 0300=0",
		"3:30 2:30 2:30 1:30":           "0030=2 0130=1 0230=0 2330=3",
		"1:45 2:45 2:00 2:15":           "0045=1 0100=2 0115=3 2345=0",
		"1:00 4:00 0:00":                "0300=1 2200=2 2300=0",
		"4:00 1:00 3:00":                "0200=2 0300=0 2300=1",
		"2:00 2:00":                     refusal,
		"1:00 3:00 3:00":                refusal,
		"4:00 2:00 2:00 3:00 1:00":      refusal,
		"1:00 4:00 2:00 2:00 3:00":      refusal,
		"1:30 2:30 2:00 2:00":           refusal,
		"2:00 2:15 2:15 2:30 2:45 3:00": refusal,
		"3:00":                          "0200=0",
		"2:00 3:00":                     refusal,
		"3:00 3:00":                     refusal,
		"2:00 2:30":                     refusal,
		"2:45 2:00 2:15":                refusal,
		"2:00 2:00 2:00":                refusal,
		"2:00 2:00 3:00 3:00":           refusal,
		"2:30 2:00 2:30 2:00 2:15":      refusal,
	} {
		requireRows(t, options, expected, formatNight(clocks))
	}
	options.RepeatedHour = rowtemplate.OccurrenceLater
	requireRows(t, options, "0100=0 0130=1 0200=2", formatNight("2:00 2:30 3:00"))
	requireRows(t, options, refusal, formatNight("2:00 2:00 2:00"))
	requireRows(t, options, "error: line 2: column \"time\": \"2023-03-26 2:30\" does not exist", "time,wh\n2023-03-26 2:30,0\n")
}

func TestCopiesOfRowsAreNoSecondOccurrence(t *testing.T) {
	options := newCSVOptions("{{time|time|slice 8 12}}", "{{wh}}", CSVOptions{})
	options.TimeZone = loadZone(t, "Europe/Berlin")
	const refusal = "error: does not tell which occurrence"
	for clocks, expected := range map[string]string{
		"2:00 2:00":                     "0000=5 0100=5",
		"2:00 2:30 2:00 2:30 3:00":      "0000=5 0030=5 0100=5 0130=5 0200=5",
		"2:30 2:00 2:30 3:00":           "0030=5 0100=5 0130=5 0200=5",
		"2:00 2:15 2:30 2:15 2:30 2:45": refusal,
		"2:45 2:30 2:15 2:30 2:15 2:00": refusal,
	} {
		content := "time,wh\n2023-10-29 " + strings.ReplaceAll(clocks, " ", ",5\n2023-10-29 ") + ",5\n"
		requireRows(t, options, expected, content)
	}
	// The rejection of the single rows must not leave the copies as readings.
	rejects, _ := NewRejects("", 10)
	if rows, _, err := stageTexts(t, options, rejects, formatNight("2:00 2:15 2:15 2:30 2:30 2:45")); rows != "" || err != nil {
		t.Errorf("the rows are %q and the error is %v, expected only rejected rows", rows, err)
	}
	// The newest day is first, and its times ascend.
	options.TimeZone = loadZone(t, "Europe/London")
	requireRows(t, options, "0000=0 0100=1 0200=2 2200=3", formatNight("1:00 1:00 2:00")+"2023-10-28 23:00,3\n")
}

func TestDuplicatesKeepTheOrderOfTheFileAcrossARepeatedHour(t *testing.T) {
	for _, test := range []struct {
		key, clocks string
		rule        importsort.DuplicateRule
		expected    string
	}{
		{"{{time|time|slice 0 8}}", "2:00 2:00 3:00 23:00", importsort.KeepLast, "20231029=3"},
		{"{{time|time|slice 0 8}}", "2:00 2:00 3:00 23:00", importsort.KeepFirst, "20231029=0"},
		{"{{time|time|slice 8 12}}", "2:00 2:00 3:00 1:00Z", importsort.KeepLast, "0000=0 0100=3 0200=2"},
	} {
		options := newCSVOptions(test.key, "{{wh}}", CSVOptions{})
		options.TimeZone = loadZone(t, "Europe/Berlin")
		rows, counts, err := stageTextsWithRule(t, options, nil, test.rule, formatNight(test.clocks))
		if rows != test.expected || counts.ReadCount != 4 || err != nil {
			t.Errorf("%+v gives the rows %q, the counts %+v and the error %v", test, rows, counts, err)
		}
	}
}

func TestIntervalsOfManyMetersKeepTheirInstantsInAnyOrder(t *testing.T) {
	for zoneName, change := range map[string]time.Time{
		"America/New_York":    time.Date(2023, 11, 5, 6, 0, 0, 0, time.UTC),
		"America/Santiago":    time.Date(2023, 4, 2, 3, 0, 0, 0, time.UTC),
		"Australia/Lord_Howe": time.Date(2023, 4, 1, 15, 0, 0, 0, time.UTC),
	} {
		options := newCSVOptions("{{#1}}/{{#2|time mdy}}", "{{#3|time mdy}}", CSVOptions{})
		options.TimeZone = loadZone(t, zoneName)
		var lines, expected []string
		for start := change.Add(-3 * time.Hour); start.Before(change.Add(3 * time.Hour)); start = start.Add(15 * time.Minute) {
			const layout, keyLayout = "1/2/2006 3:04 PM", "20060102150405"
			end := start.Add(15 * time.Minute)
			for meter := range 300 {
				lines = append(lines, fmt.Sprintf("%d,%s,%s\n", meter, start.In(options.TimeZone).Format(layout), end.In(options.TimeZone).Format(layout)))
				expected = append(expected, fmt.Sprintf("%d/%s=%s", meter, start.Format(keyLayout), end.Format(keyLayout)))
			}
		}
		slices.Sort(expected)
		for range 2 {
			// Overlapping exports count once.
			requireRows(t, options, strings.Join(expected, " "), strings.Join(lines, ""), strings.Join(lines, ""))
			slices.Reverse(lines)
		}
	}
}

func TestRepeatedHourWithoutAZoneIsNotDropped(t *testing.T) {
	const row = "29/10/2023 02:00:00;100\n"
	for _, key := range []string{"m/{{From|time dmy}}", "m/{{From}}", "m/{{From|digits}}"} {
		options := newCSVOptions(key, "{{Wh}}", CSVOptions{})
		requireRows(t, options, "error: file1.csv.gz, line 2 and in/file1.csv.gz, line 3\nConvert", "From;Wh\n"+row+row)
		requireRows(t, options, "error: --time-zone", "From;Wh\n"+row, "From;Wh\n"+row)
		options.TimeZone = time.UTC
		if _, counts, err := stageTexts(t, options, nil, "From;Wh\n"+row+row); err != nil || counts != (Counts{ReadCount: 2, RepeatedCount: 1}) {
			t.Errorf("in UTC, the counts are %+v and the error is %v", counts, err)
		}
	}
	dateOptions := newCSVOptions("{{Day|time}}/{{Hour}}", "{{Wh}}", CSVOptions{})
	dateOptions.TimeZone = loadZone(t, "Europe/Berlin")
	requireRows(t, dateOptions, "error: --time-zone", "Day;Hour;Wh\n"+strings.Repeat("2023-10-29;2:00;1\n", 2))
	dateOptions.KeyTemplate = "{{Day|time|period 60 Hour}}/2"
	requireRows(t, dateOptions, "20231028220000/2=1", "Day;Hour;Wh\n"+strings.Repeat("2023-10-29;1;1\n", 2))
	options := newCSVOptions("{{From|time dmy}}", "{{Wh}}", CSVOptions{})
	requireRows(t, options, "20230115020000=1", "From;Wh\n"+strings.Repeat("15/01/2023 02:00;1\n", 2))
	requireRows(t, options, "20231029020000=1", "From;Wh\n"+strings.Repeat("29/10/2023 02:00Z;1\n", 2))
}

func TestRejectedRowsAreRecordedAndCounted(t *testing.T) {
	options := newCSVOptions("{{time|time|slice 8 12}}", "{{wh|number}}", CSVOptions{})
	options.TimeZone = loadZone(t, "Europe/Berlin")
	path := filepath.Join(t.TempDir(), "rejected")
	const content = "time,wh\n2023-10-29 2:00,\n2023-10-29 2:00,2\nshort\n\"a\"b,1\n\xff,1\n2023-10-29 3:00,3\n"
	stageWithLimit := func(maxCount int64, content string) (string, Counts, error) {
		rejects, err := NewRejects(path, maxCount)
		if err != nil {
			t.Fatal(err)
		}
		return stageTexts(t, options, rejects, content)
	}
	if _, _, err := stageWithLimit(3, content); err == nil || !strings.Contains(err.Error(), "--max-rejected is 3") {
		t.Errorf("above the limit, the error is %v", err)
	}
	if _, _, err := stageWithLimit(9, "time,wh\n\"a,1\n2023-10-29 3:00,3\n"); err == nil {
		t.Error("a row that hides the next behind an unclosed quote is only rejected")
	}
	rows, counts, err := stageWithLimit(4, content)
	if rows != "0100=2 0200=3" || counts != (Counts{ReadCount: 6, RejectedCount: 4}) || err != nil {
		t.Errorf("the rows are %q, with the counts %+v and the error %v", rows, counts, err)
	}
	written, _ := os.ReadFile(path)
	for _, expected := range []string{`{"file":"in/file1.csv.gz","line":4,"error":"line 4: the row`, `"text":"2023-10-29 2:00,"`, `"text_hex":"ff2c31"`} {
		if !strings.Contains(string(written), expected) || bytes.Count(written, []byte("\n")) != 4 {
			t.Errorf("the reject file is %s, expected 4 lines and %s", written, expected)
		}
	}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := NewRejects(path, 1); err == nil {
		t.Error("the reject file replaces a file of readings")
	}
}

func TestParquetNullFailsOnlyItsRow(t *testing.T) {
	type reading struct {
		Meter *string
		Wh    *int64
	}
	var output bytes.Buffer
	readings := []reading{{new("a"), nil}, {nil, new(int64(2))}, {new("c"), new(int64(3))}, {new("d"), new(int64(4))}, {}}
	if err := parquet.Write(&output, readings, parquet.MaxRowsPerRowGroup(4)); err != nil {
		t.Fatal(err)
	}
	rejects, _ := NewRejects("", 2)
	options := Options{Format: rowformat.Parquet, KeyTemplate: "m/{{meter}}", ValueTemplate: "{{wh|number|default null}}"}
	rows, counts, err := stageTexts(t, options, rejects, output.String())
	if rows != "m/a=null m/c=3 m/d=4" || counts.RejectedCount != 2 || err != nil {
		t.Errorf("the rows are %q, with the counts %+v and the error %v", rows, counts, err)
	}
}

// The streams have intervals of 6 and 12 hours, to keep the sample short.
const nem12Sample = `100,NEM12,202310020400,MDP,RETAILER
200,NMI0000001,E1Q1,1,E1,N1,SERIAL1,kWh,360,
300,20231001,.048,1.005,0,2,V,,,20231002010000,
400,1,3,A,,
400,4,4,S14,76,
500,O,S01,20231002010000,
200,NMI0000001,E1Q1,2,Q1,,SERIAL1,VARH,720,,,,
300,20231001,5,6,A,
900
`

func TestNEM12GivesOneRowForEachInterval(t *testing.T) {
	options := Options{Format: NEM12, KeyTemplate: "{{suffix}}/{{start|time|slice 4 10}}", ValueTemplate: "{{base_value}}{{base_unit}}/{{quality}}{{reason}}"}
	const expected = "E1/093014=48Wh/A E1/093020=1005Wh/A E1/100102=0Wh/A E1/100108=2000Wh/S1476 Q1/093014=5VArh/A Q1/100102=6VArh/A"
	for _, test := range [][3]string{
		{"\n", "\r\n\r\n", expected}, {",", ";", expected}, {"100,NEM12,202310020400,MDP,RETAILER\n", "\ufeff", expected},
		{"900\n", "900\n" + nem12Sample, expected},
		{"900\n", "", "error: line 9: the file ends without the record 900"},
		{"NEM12", "NEM13", "error: expected the version NEM12"},
		{"5,6,A", "5,A", "error: line 8: the record 300 must have a date, 2 values"},
		{"5,6,A", "5,6,7,A", "error: line 8: the record 300 must have a date, 2 values"},
		{"5,6,A", "5,,A", "error: line 8: interval 2"},
		{"400,1,3", "400,1,2", "error: line 3: the day has the quality V, but no record 400 covers interval 3"},
		{"400,4,4", "400,4,5", "error: record 400 in line 5"},
		{"200,NMI0000001,E1Q1,2", "20,NMI0000001,E1Q1,2", "error: line 7: the record type"},
		{"NMI0000001", "6.1E+09", "error: the NMI"}, {"360", "7", "error: the interval length"}, {"VARH", "MJ", `error: the unit is "MJ"`},
	} {
		requireRows(t, options, test[2], strings.ReplaceAll(nem12Sample, test[0], test[1]))
	}
	options.TimeZone = loadZone(t, "Australia/Sydney")
	requireRows(t, options, "error: NEM12 has no daylight saving", nem12Sample)
	options = Options{Format: NEM12, KeyTemplate: "{{nmi}}/{{end}}", ValueTemplate: "{{value}}", TimeZone: loadZone(t, "Australia/Perth")}
	requireRows(t, options, "N/2023-10-02T00:00:00+08:00=7", "200,N,E1,1,E1,N1,S,kWh,1440\n300,20231001,7,A")
}

func FuzzMeterFiles(f *testing.F) {
	f.Add(nem12Sample)
	f.Add(formatNight("2:00 2:30 2:00 3:00"))
	f.Add("2023-10-29,1,,3\nTotal\n")
	zone := loadZone(f, "Europe/Berlin")
	f.Fuzz(func(t *testing.T, content string) {
		for _, options := range []Options{
			{Format: NEM12, KeyTemplate: "m/{{nmi}}{{end|time}}", ValueTemplate: "{{base_value}}{{quality}}"},
			{Format: rowformat.CSV, KeyTemplate: "m/{{#1|time}}", ValueTemplate: "{{#2|time end}}", TimeZone: zone},
			newCSVOptions("m/{{#1}}{{@number}}", "{{@value}}", CSVOptions{FirstInterval: 2, LastInterval: 4, AllowsShortRows: true, Footers: []string{"T"}}),
		} {
			rejects, _ := NewRejects("", 1000)
			_, counts, err := stageTexts(t, options, rejects, content)
			if err == nil && (counts.RepeatedCount < 0 || counts.ReadCount > int64(len(content))) {
				t.Fatalf("the counts are %+v", counts)
			}
		}
	})
}
