package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
	"github.com/curlew-grid/tierkv/internal/operations/importfile"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

var (
	duplicateRules = map[string]importsort.DuplicateRule{
		"equal": importsort.RequireEqual, "first": importsort.KeepFirst, "last": importsort.KeepLast,
	}
	repeatedHourRules = map[string]rowtemplate.Occurrence{
		"refuse": rowtemplate.OccurrenceUnknown, "earlier": rowtemplate.OccurrenceEarlier, "later": rowtemplate.OccurrenceLater,
	}
)

// importFileFlags are the flags of `import run` that say how files become rows.
type importFileFlags struct {
	options                                importfile.Options
	timeZone, repeatedHour, encoding       string
	delimiter, intervalColumns, duplicates string
	rejectPath                             string
	maxRejectedCount                       int64
}

func (f *importFileFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar((*string)(&f.options.Format), "format", "", "`format` of the files: parquet, csv, jsonl or nem12 (required)")
	flags.StringVar(&f.options.KeyTemplate, "key-template", "", "`template` of a row's key (default {{key}})")
	flags.StringVar(&f.options.ValueTemplate, "value-template", "", "`template` of a row's value (default {{value}})")
	flags.StringVar(&f.options.TemporaryDirectory, "temp-dir", "", "`directory` for the sorted, compressed rows (default $TMPDIR)")
	flags.StringVar(&f.timeZone, "time-zone", "", "`zone` of the times without an offset, such as Europe/Berlin, UTC or +01:00")
	flags.StringVar(&f.repeatedHour, "repeated-hour", "refuse",
		"`rule` for a file that has the hour at the end of daylight saving only once: earlier, later or refuse")
	flags.StringVar(&f.encoding, "encoding", "", "`name` of the files' encoding, such as windows-1252 (default: bytes are not converted)")
	flags.StringVar(&f.delimiter, "delimiter", "", "`character` between the fields of CSV, or tab (default: found in the file)")
	flags.IntVar(&f.options.CSV.SkippedLineCount, "skip-lines", 0, "ignore the first `count` lines of each CSV file")
	flags.BoolVar(&f.options.CSV.HasNoHeader, "no-header", false, "take the first line of CSV as a row; templates name columns as {{#1}}")
	flags.BoolVar(&f.options.CSV.AllowsShortRows, "allow-short-rows", false, "take the fields that a row of CSV omits at its end as empty")
	flags.StringArrayVar(&f.options.CSV.Footers, "footer", nil, "end a CSV table at a line that starts with `text`; may be repeated")
	flags.StringVar(&f.intervalColumns, "interval-columns", "",
		"make a row of each CSV column at the positions `first-last`, with the columns @heading, @number and @value")
	flags.StringVar(&f.duplicates, "duplicates", "equal", "`rule` for rows with one key: they must be equal, or the first or last counts")
	flags.StringVar(&f.rejectPath, "reject-file", "", "`path` that receives the invalid rows and their causes, as JSON lines")
	flags.Int64Var(&f.maxRejectedCount, "max-rejected", 0, "leave out up to `count` invalid rows; with more, nothing is imported")
}

// newParser checks the flags.
func (f *importFileFlags) newParser(prefix []byte, isDryRun bool) (*importfile.Parser, error) {
	f.options.Prefix = prefix
	if err := cmp.Or(f.parseTextFlags(), f.parseCSVFlags(), f.checkRejectFlags(isDryRun)); err != nil {
		return nil, err
	}
	if _, isKnown := duplicateRules[f.duplicates]; !isKnown {
		return nil, fmt.Errorf("--duplicates is %.40q, expected equal, first or last", f.duplicates)
	}
	return importfile.NewParser(f.options)
}

func (f *importFileFlags) parseTextFlags() (err error) {
	occurrence, isKnown := repeatedHourRules[f.repeatedHour]
	if !isKnown {
		return fmt.Errorf("--repeated-hour is %.40q, expected earlier, later or refuse", f.repeatedHour)
	}
	f.options.RepeatedHour = occurrence
	if f.encoding != "" {
		if f.options.Encoding, err = htmlindex.Get(f.encoding); err != nil {
			return fmt.Errorf("--encoding is %.40q, expected a name such as windows-1252, iso-8859-2, utf-16le or shift_jis", f.encoding)
		}
	}
	if f.timeZone != "" {
		f.options.TimeZone, err = rowtemplate.LoadTimeZone(f.timeZone)
	}
	return err
}

func (f *importFileFlags) parseCSVFlags() error {
	options := &f.options.CSV
	switch {
	case f.delimiter == "tab" || f.delimiter == `\t`:
		options.Delimiter = '\t'
	case len(f.delimiter) == 1 && !strings.ContainsAny(f.delimiter, "\"\r\n"):
		options.Delimiter = f.delimiter[0]
	case f.delimiter != "":
		return fmt.Errorf("--delimiter is %.40q, expected tab, or one ASCII character other than a quote", f.delimiter)
	}
	if options.SkippedLineCount < 0 {
		return fmt.Errorf("--skip-lines is %d, expected 0 or more", options.SkippedLineCount)
	}
	for _, footer := range options.Footers {
		if strings.TrimSpace(footer) == "" {
			return errors.New("--footer is blank, expected the text with which the footer starts")
		}
	}
	if f.intervalColumns == "" {
		return nil
	}
	firstText, lastText, _ := strings.Cut(f.intervalColumns, "-")
	options.FirstInterval, _ = strconv.Atoi(firstText) // An invalid number is zero.
	options.LastInterval, _ = strconv.Atoi(lastText)
	if options.FirstInterval < 1 || options.LastInterval < options.FirstInterval {
		return fmt.Errorf("--interval-columns is %.40q, expected two positions from 1 on, such as 3-50", f.intervalColumns)
	}
	return nil
}

func (f *importFileFlags) checkRejectFlags(isDryRun bool) error {
	switch {
	case f.maxRejectedCount < 0:
		return fmt.Errorf("--max-rejected is %d, expected 0 or more", f.maxRejectedCount)
	case f.maxRejectedCount == 0 && f.rejectPath != "":
		return errors.New("--reject-file needs --max-rejected, the number of invalid rows that the import may leave out")
	case f.maxRejectedCount > 0 && f.rejectPath == "" && !isDryRun:
		return errors.New("--max-rejected needs --reject-file, so that no row is left out without a record")
	}
	return nil
}
