package main

import (
	"context"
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
	files                     importfile.Options
	options                   importapi.Options
	writeTimeText, memoryText string
	shouldOverwrite           bool
	s3                        objstore.S3Config
	s3Flags                   *pflag.FlagSet

	stager importfile.Stager
	// totalCount is zero until all rows are sorted.
	totalCount, loadedCount atomic.Int64
}

func newImportRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run --prefix P --format parquet|csv|jsonl FILE...",
		Short: "Check, sort and load files; repeat it to resume",
		Long: `Check and sort all rows of the files, and then add them to the cold tier. A FILE is a path or s3://BUCKET/NAME, and may be gzipped.
The import changes only keys that are absent, and that were not deleted. Repeating the command resumes it.
A successful run ends the import, and with it the memory of deletions, so pass all files to one command.

Rows have the columns key and value, unless templates build those. In a template, {{COLUMN|FILTER|...}} is a column's text.
The filters are time [dmy|mdy], trim, digits, pad WIDTH, slice START END, number and json.`,
		Example: `  tierkv import run --prefix m/ --format parquet export/*.parquet
  tierkv import run --prefix m/ --format csv readings.csv.gz \
    --key-template 'm/0042/{{meter|pad 8}}/h/{{read_at|time}}' --value-template '{"wh":{{wh|number}}}'`,
		Args: cobra.MinimumNArgs(1),
	}
	run := &importRun{s3Flags: pflag.NewFlagSet("s3", pflag.ContinueOnError)}
	flags, getPrefix, allowsDeletedKeys := addClientFlags(command, noTimeout), addImportPrefixFlag(command, true), addDeletedKeysFlag(command)
	command.Flags().StringVar((*string)(&run.files.Format), "format", "", "`format` of the files: parquet, csv or jsonl (required)")
	command.Flags().StringVar(&run.files.KeyTemplate, "key-template", "", "`template` of a row's key (default {{key}})")
	command.Flags().StringVar(&run.files.ValueTemplate, "value-template", "", "`template` of a row's value (default {{value}})")
	command.Flags().StringVar(&run.files.TemporaryDirectory, "temp-dir", "", "`directory` for the sorted, compressed rows (default $TMPDIR)")
	command.Flags().StringVar(&run.memoryText, "sort-memory", "256MiB", "`size` of the memory for rows that are out of order")
	command.Flags().StringVar(&run.writeTimeText, "write-time", "", "`time` from which retention counts, as 2025-01-31 or in RFC 3339; required under a retention rule")
	command.Flags().BoolVar(&run.shouldOverwrite, "overwrite", false, "send ordinary puts, which replace values and revive deleted keys")
	command.Flags().BoolVar(&run.options.ReplacesUnfinishedRun, "replace-unfinished-run", false, "take over from a run with other rows that has not finished, which then fails")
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
		if run.stager.Sorter, err = importsort.NewSorter(run.files.TemporaryDirectory); err != nil {
			return newUsageError("--temp-dir: %w", err)
		}
		defer run.stager.Sorter.Close()
		return flags.runWithRouter(command, func(current invocation) error {
			if err := run.runWithProgress(current, files); err != nil {
				return fmt.Errorf("import run: %w", err)
			}
			return nil
		})
	}
	return command
}

func (r *importRun) parseArguments(prefix keyspace.Key, names []string) (files []importfile.File, err error) {
	r.options.Prefix, r.files.Prefix, r.options.ReportProgress = prefix, []byte(prefix), r.loadedCount.Store
	if r.stager.Parser, err = importfile.NewParser(r.files); err != nil {
		return nil, err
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
			err = fmt.Errorf("%s is a directory, expected its files, as in %s", path, filepath.Join(path, "*."+string(r.files.Format)))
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
			}
			printProgress(current.errorOutput, progress, time.Since(startTime))
		case <-current.streamContext.Done():
			return kv.NewError(kv.StatusRetry, "%v; run the command again to resume, or `import abort`, since the import may still be open", context.Cause(current.streamContext))
		case err := <-result:
			if err != nil {
				return err
			} else if !r.shouldOverwrite {
				fmt.Fprintln(current.errorOutput, "The import has ended, so deletions under its prefix are no longer remembered for another run.")
			}
			if current.isJSON {
				return printJSON(current.output, map[string]int64{"rows": r.totalCount.Load()})
			}
			_, err = fmt.Fprintf(current.output, "Imported %d rows in %.1f s.\n", r.totalCount.Load(), time.Since(startTime).Seconds())
			return err
		}
	}
}

func (r *importRun) importFiles(current invocation, files []importfile.File) error {
	ctx, client := current.streamContext, newImportClient(current)
	if !r.shouldOverwrite {
		options, err := client.PrepareRun(r.options)
		if err != nil {
			return err
		}
		if r.options = options; options.ContinuesImport() {
			fmt.Fprintln(current.errorOutput, "Continuing the open import of this prefix: keys that were deleted since it began stay deleted. To load those too, first run `import abort`.")
		}
	}
	input, err := r.stager.StageFiles(ctx, files)
	if err != nil && ctx.Err() == nil {
		return importapi.AddAbortError(newUsageError("%w\nNothing was imported", err), client.CancelRun(r.options))
	} else if err != nil {
		return err
	}
	if r.totalCount.Store(input.CountRows()); !r.shouldOverwrite {
		return client.RunImport(r.options, input)
	}
	_ = current.router.LoadRoutes(importapi.GetSpan(r.options.Prefix), current.getStepDeadline()) // The puts report a failure.
	return importapi.PutRows(input, func(requests []kv.Request) []kv.Response {
		return rpc.ExecuteBatch(ctx, current.router, requests, current.getStepDeadline())
	}, r.loadedCount.Store)
}
