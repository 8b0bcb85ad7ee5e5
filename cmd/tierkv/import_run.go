package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/importfile"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const minSortMemory = 8 << 20

// importRun is one `import run`.
type importRun struct {
	files                                      importFileFlags
	options                                    importapi.Options
	writeTimeText, memoryText                  string
	shouldOverwrite, isDryRun, skipsComparison bool
	s3                                         objstore.S3Config
	s3Flags                                    *pflag.FlagSet

	stager     importfile.Stager
	input      importapi.Input
	counts     importfile.Counts
	comparison importapi.Comparison
	// totalCount is zero until all rows are sorted.
	totalCount, loadedCount atomic.Int64
}

func newImportRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run --prefix P --format parquet|csv|jsonl|nem12 FILE...",
		Short: "Check, sort and load files; repeat it to resume",
		Long: `Check and sort all rows of the files, and then add them to the cold tier. A FILE is a path or s3://BUCKET/NAME, and may be gzipped.
The import changes only keys that are absent, and that were not deleted. Repeating the command resumes it.
A successful run ends the import, and with it the memory of deletions, unless it has --keep-open.

Rows have the columns key and value, unless templates build those. In a template, {{COLUMN|FILTER|...}} is a column's text.
COLUMN is a name, or a position such as #3. The filters are:
  time [dmy|mdy|unix|unixms|excel] [end] [floor] [ms], period MINUTES COLUMN,
  number [comma] [grouped], scale FACTOR, round [DIGITS],
  join COLUMN, default TEXT, trim, remove TEXT, digits, pad WIDTH, slice START END and json.`,
		Example: `  tierkv import run --prefix m/ --format parquet export/*.parquet
  tierkv import run --prefix m/ --format csv readings.csv.gz \
    --key-template 'm/0042/{{meter|pad 8}}/h/{{read_at|time}}' --value-template '{"wh":{{wh|number}}}'
  tierkv import run --prefix m/ --format csv portal.csv --time-zone Europe/Berlin --dry-run \
    --key-template 'm/7/{{Datum|join Zeit|time dmy}}' --value-template '{{#4|number comma|scale 1000}}'`,
		Args: cobra.MinimumNArgs(1),
	}
	run := &importRun{s3Flags: pflag.NewFlagSet("s3", pflag.ContinueOnError)}
	flags, getPrefix, allowsDeletedKeys := addClientFlags(command, noTimeout), addImportPrefixFlag(command, true), addDeletedKeysFlag(command)
	run.files.addFlags(command.Flags())
	command.Flags().StringVar(&run.memoryText, "sort-memory", "256MiB", "`size` of the memory for rows that are out of order")
	command.Flags().StringVar(&run.writeTimeText, "write-time", "", "`time` from which retention counts, as 2025-01-31 or in RFC 3339; required under a retention rule")
	command.Flags().BoolVar(&run.shouldOverwrite, "overwrite", false, "send ordinary puts, which replace values and revive deleted keys")
	command.Flags().BoolVar(&run.options.ReplacesUnfinishedRun, "replace-unfinished-run", false, "take over from a run with other rows that has not finished, which then fails")
	command.Flags().BoolVar(&run.options.KeepsOpen, "keep-open", false, "leave the import open for further runs, until one without this flag or 'import finish'")
	command.Flags().BoolVar(&run.isDryRun, "dry-run", false, "check the files, print the summary and the first rows, and change nothing")
	command.Flags().BoolVar(&run.skipsComparison, "skip-comparison", false, "do not count the rows that existing keys hide; a dry run then needs no cluster")
	addS3Flags(run.s3Flags, &run.s3)
	command.Flags().AddFlagSet(run.s3Flags)
	command.RunE = func(command *cobra.Command, names []string) error {
		prefix, err := getPrefix()
		if err != nil {
			return err
		}
		run.options.AllowsDeletedKeys = *allowsDeletedKeys
		files, err := run.parseArguments(prefix, names)
		if err != nil {
			return newUsageError("%w", err)
		}
		if run.stager.Sorter, err = importsort.NewSorter(run.files.options.TemporaryDirectory); err != nil {
			return newUsageError("--temp-dir: %w", err)
		}
		defer run.stager.Sorter.Close()
		run.stager.Sorter.Duplicates = duplicateRules[run.files.duplicates]
		return run.runCommand(command, flags, files)
	}
	return command
}

func (r *importRun) needsCluster() bool {
	return !r.isDryRun || (!r.skipsComparison && !r.shouldOverwrite)
}

func (r *importRun) runCommand(command *cobra.Command, flags *clientFlags, files []importfile.File) error {
	hasStarted := false
	run := func(current invocation) error {
		hasStarted = true
		if err := r.runWithProgress(current, files); err != nil {
			return fmt.Errorf("import run: %w", err)
		}
		return nil
	}
	if !r.needsCluster() {
		ctx, cancel := flags.newStreamContext(command)
		defer cancel()
		return run(invocation{isJSON: flags.isJSON, streamContext: ctx, output: command.OutOrStdout(), errorOutput: command.ErrOrStderr()})
	}
	err := flags.runWithRouter(command, run)
	if err != nil && r.isDryRun && !hasStarted {
		return fmt.Errorf("%w\nWith --skip-comparison, a dry run needs no cluster", err)
	}
	return err
}

func (r *importRun) parseArguments(prefix keyspace.Key, names []string) (files []importfile.File, err error) {
	r.options.Prefix = prefix
	r.options.ReportProgress = r.loadedCount.Store
	if !r.skipsComparison {
		r.options.Comparison = &r.comparison
	}
	if r.stager.Parser, err = r.files.newParser([]byte(prefix), r.isDryRun); err != nil {
		return nil, err
	}
	if r.shouldOverwrite && r.options.KeepsOpen {
		return nil, errors.New("--overwrite opens no import, so it cannot have --keep-open")
	}
	memoryLimit, err := settings.ParseSize(r.memoryText)
	if r.stager.MemoryLimit = int(memoryLimit); err != nil || memoryLimit < minSortMemory || memoryLimit > 1<<38 {
		return nil, fmt.Errorf("--sort-memory is %.40q, expected a size from 8MiB to 256GiB", r.memoryText)
	}
	if r.writeTimeText != "" {
		if r.options.WriteTime, err = time.Parse(time.DateOnly, r.writeTimeText); err != nil {
			r.options.WriteTime, err = time.Parse(time.RFC3339, r.writeTimeText)
		}
		if err != nil || r.shouldOverwrite {
			return nil, fmt.Errorf("--write-time is %.40q, expected 2025-01-31 or 2025-01-31T23:00:00Z, and no --overwrite", r.writeTimeText)
		}
	}
	for _, name := range names {
		open, err := r.newOpener(name)
		if err != nil {
			return nil, err
		}
		files = append(files, importfile.File{Name: name, Open: open})
	}
	return files, nil
}

func (r *importRun) newOpener(name string) (func() (io.ReadCloser, error), error) {
	location, isObject := strings.CutPrefix(name, "s3://")
	if !isObject {
		path := strings.TrimPrefix(name, "file://")
		info, err := os.Stat(path)
		if err == nil && info.IsDir() {
			err = fmt.Errorf("%s is a directory, expected its files, as in %s", path, filepath.Join(path, "*."+string(r.files.options.Format)))
		}
		if rejectInfo, statErr := os.Stat(r.files.rejectPath); err == nil && statErr == nil && os.SameFile(info, rejectInfo) {
			err = fmt.Errorf("--reject-file would replace the input %s", path)
		}
		var wasOpened bool
		return func() (io.ReadCloser, error) {
			if wasOpened && !info.Mode().IsRegular() {
				return nil, fmt.Errorf("%s cannot be read twice", path)
			}
			wasOpened = true
			return os.Open(path)
		}, err
	}
	if err := applyEnvironment(r.s3Flags); err != nil {
		return nil, err
	}
	config, scheduler := r.s3, sched.NewReal()
	var objectName string
	config.Bucket, objectName, _ = strings.Cut(location, "/")
	bucket, err := objstore.OpenBucket(scheduler, config)
	return func() (io.ReadCloser, error) {
		content, err := importfile.OpenObject(objstore.NewClient(bucket, scheduler, nil, objstore.ClientOptions{}), objectName)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return content, nil
	}, err
}

func (r *importRun) runWithProgress(current invocation, files []importfile.File) error {
	startTime, result := time.Now(), make(chan error, 1)
	go func() { result <- r.importFiles(current, files) }()
	ticker := time.NewTicker(backupProgressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			progress := backup.Progress{Phase: "loading rows", DoneCount: int(r.loadedCount.Load()), TotalCount: int(r.totalCount.Load())}
			if progress.TotalCount == 0 {
				progress = backup.Progress{Phase: "reading and sorting rows", DoneCount: int(r.stager.RowCount.Load())}
			} else if r.isDryRun {
				progress.Phase = "comparing rows"
			}
			printProgress(current.errorOutput, progress, time.Since(startTime))
		case <-current.streamContext.Done():
			if r.isDryRun {
				return kv.NewError(kv.StatusRetry, "%v; the dry run has changed nothing", context.Cause(current.streamContext))
			}
			return kv.NewError(kv.StatusRetry, "%v; run the command again to resume, or `import abort`, since the import may still be open", context.Cause(current.streamContext))
		case err := <-result:
			if err != nil {
				return err
			}
			return r.printSummary(current, time.Since(startTime))
		}
	}
}

// prepareRun refuses the run, if the cluster will, before the files are read.
func (r *importRun) prepareRun(current invocation, client importapi.Client) error {
	if r.shouldOverwrite || !r.needsCluster() {
		return nil
	} else if r.isDryRun {
		return client.CheckRun(r.options)
	}
	options, err := client.PrepareRun(r.options)
	if err != nil {
		return err
	}
	r.options = options
	if options.ContinuesImport() {
		fmt.Fprintln(current.errorOutput, "Continuing the open import of this prefix: keys that were deleted since it began stay deleted. "+
			"To load those too, first run `import abort`.")
	}
	return nil
}

func (r *importRun) stageFiles(ctx context.Context, files []importfile.File) (err error) {
	if r.files.maxRejectedCount > 0 {
		if r.stager.Rejects, err = importfile.NewRejects(r.files.rejectPath, r.files.maxRejectedCount); err != nil {
			return fmt.Errorf("--reject-file: %w", err)
		}
	}
	r.input, r.counts, err = r.stager.StageFiles(ctx, files)
	r.totalCount.Store(r.input.CountRows())
	return err
}

func (r *importRun) importFiles(current invocation, files []importfile.File) error {
	ctx, client := current.streamContext, newImportClient(current)
	if err := r.prepareRun(current, client); err != nil {
		return err
	}
	switch err := r.stageFiles(ctx, files); {
	case err != nil && ctx.Err() == nil:
		return importapi.AddAbortError(newUsageError("%w\nNothing was imported", err), client.CancelRun(r.options))
	case err != nil || !r.needsCluster():
		return err
	case r.isDryRun:
		return client.CompareInput(r.options, r.input)
	case !r.shouldOverwrite:
		return client.RunImport(r.options, r.input)
	}
	_ = current.router.LoadRoutes(importapi.GetSpan(r.options.Prefix), current.getStepDeadline()) // The puts report a failure.
	return importapi.PutRows(r.input, func(requests []kv.Request) []kv.Response {
		return rpc.ExecuteBatch(ctx, current.router, requests, current.getStepDeadline())
	}, r.loadedCount.Store)
}
