package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/export"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	maxExportFileSize    = 1 << 30
	maxExportConcurrency = 1024
	// exportTemporaryDirectory has a name that Spark and Arrow skip.
	exportTemporaryDirectory = "_temporary"
)

type exportFlags struct {
	options                                  export.Options
	location                                 *locationFlags
	encoding                                 *hexFlag
	snapshot, part, fileSize, spansPath      string
	prefix, start, end, groupStart, groupEnd string
	groupPrefixes                            []string
	isDirect                                 bool
	sourceBucket, clusterID                  string
}

func addExportFlags(command *cobra.Command) *exportFlags {
	f := &exportFlags{location: addLocationFlags(command, "to"), encoding: addHexFlag(command)}
	f.location.canCreateDirectory, f.location.usesFirstEndpoint = true, true
	flags := command.Flags()
	flags.Lookup("to").Usage = "`URL` of the export: s3://BUCKET/PREFIX or file:///DIRECTORY"
	flags.Lookup("s3-endpoint").Usage = "`URL` of an S3-compatible server, or for --direct the cluster's list, whose first server takes an s3:// destination (default: Amazon S3)"
	flags.StringVar(&f.snapshot, snapshotFlagName, "", "`name` of the snapshot (required)")
	flags.StringVar((*string)(&f.options.Encoding.Format), "format", "parquet", "`format` of the files: parquet, csv or jsonl")
	flags.StringVar(&f.prefix, "prefix", "", "only the keys that start with this `key`")
	flags.StringVar(&f.start, "start", "", "first `key`, inclusive")
	flags.StringVar(&f.end, "end", "", "last `key`, exclusive")
	flags.StringVar(&f.spansPath, "spans", "", "only the spans in this `file`, one a line, as {\"prefix\": P} or {\"start\": A, \"end\": B}; - is standard input")
	flags.StringArrayVar(&f.groupPrefixes, "group-prefix", nil, "in each key group, only the keys that continue with this `text`; may be repeated")
	flags.StringVar(&f.groupStart, "group-start", "", "in each key group, only the keys that continue with this `text` or a later one")
	flags.StringVar(&f.groupEnd, "group-end", "", "in each key group, only the keys whose continuation is before this `text`")
	flags.IntVar(&f.options.Query.GroupComponentCount, "group-components", 0, "`count` of leading parts that make a key group (default: the rules at the snapshot's creation)")
	flags.StringVar(&f.part, "part", "1/1", "write only part `I/N` of the export, with I from 1 to N")
	flags.StringVar(&f.fileSize, "file-size", "64MiB", "`size` after which a file ends; each partition in progress holds one file in memory")
	flags.IntVar(&f.options.Concurrency, "concurrency", 0, "`count` of partitions in progress (default: 16, or with --direct 2 for each core)")
	flags.BoolVar(&f.isDirect, "direct", false, "read the cluster's bucket, and contact no node")
	f.location.s3Flags.StringVar(&f.sourceBucket, "s3-bucket", "", "`name` of the cluster's bucket, for --direct")
	flags.AddFlag(f.location.s3Flags.Lookup("s3-bucket"))
	flags.StringVar(&f.clusterID, "cluster", "", "`ID` of the snapshot's creator, for --direct if clusters in one bucket use the same snapshot name")
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	return f
}

// getOptions sends no request.
func (f *exportFlags) getOptions(command *cobra.Command, scheduler sched.Scheduler) (export.Options, error) {
	options := f.options
	options.Encoding.IsHex = command.Flag("hex").Value.String() == "true"
	indexText, countText, _ := strings.Cut(f.part, "/")
	partNumber, numberErr := strconv.Atoi(indexText)
	partCount, countErr := strconv.ParseInt(countText, 10, 32)
	fileSize, sizeErr := humanize.ParseBytes(f.fileSize)
	options.PartIndex, options.PartCount, options.FileSize = partNumber-1, int(partCount), int64(fileSize)
	switch formatErr := options.Encoding.Validate(); {
	case f.snapshot == "":
		return options, newUsageError("--snapshot is missing; `tierkv snapshot create` makes one")
	case formatErr != nil:
		return options, newUsageError("--format: %w", formatErr)
	case numberErr != nil || countErr != nil || partNumber < 1 || partNumber > options.PartCount:
		return options, newUsageError("--part is %.40q, expected I/N with I from 1 to N", f.part)
	case sizeErr != nil || fileSize < 1 || fileSize > maxExportFileSize:
		return options, newUsageError("--file-size is %.40q, expected a size up to 1GiB", f.fileSize)
	case options.Concurrency < 0 || options.Concurrency > maxExportConcurrency:
		return options, newUsageError("--concurrency is %d, expected 1 to %d", options.Concurrency, maxExportConcurrency)
	case !f.isDirect && (f.clusterID != "" || f.sourceBucket != ""):
		return options, newUsageError("--cluster and --s3-bucket need --direct")
	}
	if err := f.parseQuery(command, &options.Query); err != nil {
		return options, err
	}
	location, err := f.location.getOptions(scheduler)
	if options.Destination = location.Location; err == nil {
		if directory, isDirectory := location.Location.(backup.DirectoryLocation); isDirectory {
			options.Destination = exportDirectory{directory}
		}
	}
	return options, err
}

type exportDirectory struct{ backup.DirectoryLocation }

func (d exportDirectory) WriteFile(name string, data []byte) error {
	return d.WriteFileThrough(exportTemporaryDirectory, name, data)
}

func (f *exportFlags) openSourceBucket(scheduler sched.Scheduler) (objstore.Store, error) {
	if err := applyEnvironment(f.location.s3Flags); err != nil {
		return nil, newUsageError("%w", err)
	}
	config := f.location.s3
	if config.Bucket = f.sourceBucket; config.Bucket == "" {
		return nil, newUsageError("--direct needs --s3-bucket, and the other --s3 flags of the cluster's nodes")
	}
	bucket, err := objstore.OpenBucket(scheduler, config)
	if err != nil {
		return nil, newUsageError("--direct: %w", err)
	}
	return bucket, nil
}

// parseSpan names the flags in its errors with flagPrefix before "prefix", "start" and "end".
func (f *exportFlags) parseSpan(flagPrefix, prefix, start, end string) (keyspace.Span, error) {
	prefixKey, prefixErr := f.encoding.decodeArgument(flagPrefix+"prefix", prefix)
	startKey, startErr := f.encoding.decodeArgument(flagPrefix+"start", start)
	endKey, endErr := f.encoding.decodeArgument(flagPrefix+"end", end)
	if err := errors.Join(prefixErr, startErr, endErr); err != nil {
		return keyspace.Span{}, err
	}
	return newBoundedSpan(prefixKey, startKey, endKey)
}

// newBoundedSpan is router.NewScanSpan, except that it can hold the empty key, which is a valid suffix.
func newBoundedSpan(prefix, start, end []byte) (keyspace.Span, error) {
	_, err := router.NewScanSpan(prefix, start, end)
	return keyspace.NewPrefixSpan(keyspace.Key(prefix)).Intersect(keyspace.Span{Start: keyspace.Key(start), End: keyspace.Key(end)}), err
}

func (f *exportFlags) parseQuery(command *cobra.Command, query *snapshotmeta.Query) error {
	var errs []error
	addGroupSpan := func(prefix, start, end string) {
		span, err := f.parseSpan("--group-", prefix, start, end)
		query.GroupSpans, errs = append(query.GroupSpans, span), append(errs, err)
	}
	for _, prefix := range f.groupPrefixes {
		addGroupSpan(prefix, "", "")
	}
	if f.groupStart != "" || f.groupEnd != "" {
		addGroupSpan("", f.groupStart, f.groupEnd)
	}
	bounds, err := f.parseSpan("--", f.prefix, f.start, f.end)
	if err = errors.Join(append(errs, err)...); err != nil {
		return err
	}
	if query.GroupComponentCount != 0 && len(query.GroupSpans) == 0 {
		return newUsageError("--group-components needs --group-prefix, --group-start or --group-end")
	}
	if !command.Flags().Changed("spans") {
		query.Spans = []keyspace.Span{bounds}
		return nil
	}
	input := command.InOrStdin()
	if f.spansPath != "-" {
		file, err := os.Open(f.spansPath)
		if err != nil {
			return newUsageError("--spans: %w", err)
		}
		defer file.Close()
		input = file
	}
	if query.Spans, err = readSpans(input, bounds); err != nil {
		return newUsageError("--spans %s: %w", f.spansPath, err)
	}
	return nil
}

// readSpans returns the parts in bounds of the spans of a --spans file, of which there must be one.
func readSpans(input io.Reader, bounds keyspace.Span) (spans []keyspace.Span, _ error) {
	scanner := bufio.NewScanner(input)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		if span, err := parseSpanLine(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		} else if span.Overlaps(bounds) {
			spans = append(spans, span.Intersect(bounds))
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	} else if len(spans) == 0 {
		return nil, errors.New("the file has no span within --prefix, --start and --end")
	}
	return spans, nil
}

func parseSpanLine(line []byte) (none keyspace.Span, _ error) {
	var fields struct {
		Prefix    *string `json:"prefix"`
		PrefixHex *string `json:"prefix_hex"`
		Start     *string `json:"start"`
		StartHex  *string `json:"start_hex"`
		End       *string `json:"end"`
		EndHex    *string `json:"end_hex"`
	}
	const expected = `expected {"prefix": "P"} or {"start": "A", "end": "B"}, with binary keys in prefix_hex, start_hex or end_hex`
	if err := json.Unmarshal(line, &fields, json.RejectUnknownMembers(true)); err != nil {
		return none, fmt.Errorf("%s: %w", expected, err)
	}
	prefix, prefixErr := decodeJSONBytes("prefix", fields.Prefix, fields.PrefixHex)
	start, startErr := decodeJSONBytes("start", fields.Start, fields.StartHex)
	end, endErr := decodeJSONBytes("end", fields.End, fields.EndHex)
	if err := errors.Join(prefixErr, startErr, endErr); err != nil {
		return none, err
	} else if (prefix == nil) == (start == nil && end == nil) {
		return none, errors.New(expected)
	}
	span, err := newBoundedSpan(prefix, start, end)
	if err == nil && span.IsEmpty() {
		err = fmt.Errorf("span start %.200q is not below its end", start)
	}
	return span, err
}
