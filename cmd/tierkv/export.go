package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/operations/export"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/tiering/bulkread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

const (
	exportProgressInterval = 2 * time.Second
	// A partition waits for the bucket while it stores a file, and through the nodes also for each page.
	directPartitionsPerCore = 2
	nodePartitionCount      = 16
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export --snapshot NAME --format parquet|csv|jsonl --to URL",
		Short: "Write the rows of a snapshot as Parquet, CSV or JSON lines",
		Long: `Write the rows of a snapshot as files with the columns key and value, and then ` + export.ManifestName + `, which lists them.
If the command is interrupted, run it again: it keeps the partitions that it has finished.
To use N machines, run it on each with the same flags and another --part. The last to finish writes the list.

With --direct, it reads the cluster's bucket and contacts no node, which is much faster. The --s3 flags then apply to
that bucket and to an s3:// destination.`,
		Example: `  tierkv export --snapshot bill-2027-01 --format parquet --to file:///data/bill --prefix m/0042/
  tierkv export --snapshot bill-2027-01 --format parquet --to s3://bills/2027-01 --group-prefix h/202701 \
    --direct --s3-bucket tierkv --s3-default-credentials --part 3/12`,
		Args: cobra.NoArgs,
	}
	clientFlags, flags := addClientFlags(command, noTimeout), addExportFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		scheduler := sched.NewPermanent()
		ctx, cancel := clientFlags.newStreamContext(command)
		defer cancel()
		options, err := flags.getOptions(command, scheduler)
		if err != nil {
			return err
		}
		run := func(defaultConcurrency int, openSource func() (export.Source, error)) error {
			if options.Concurrency == 0 {
				options.Concurrency = defaultConcurrency
			}
			report, err := runExport(ctx, command.ErrOrStderr(), export.NewExporter(scheduler, options), openSource)
			if err != nil {
				return classifyBackupError(fmt.Errorf("export: %w", err))
			}
			return printExportReport(command.OutOrStdout(), clientFlags.isJSON, report)
		}
		if flags.isDirect {
			bucket, err := flags.openSourceBucket(scheduler)
			if err != nil {
				return err
			}
			store := snapshotstore.Store{Objects: objstore.NewClient(bucket, scheduler, nil, objstore.ClientOptions{}), Scheduler: scheduler}
			return run(directPartitionsPerCore*parallelism.GetCoreCount(), func() (export.Source, error) { return bulkread.Open(store, flags.snapshot, flags.clusterID) })
		}
		return clientFlags.runWithRouter(command, func(current invocation) error {
			newClient := func() snapshotapi.Client { return snapshotapi.NewClient(current.router, current.getStepDeadline()) }
			return run(nodePartitionCount, func() (export.Source, error) { return export.OpenNodeSource(newClient, flags.snapshot) })
		})
	}
	return command
}

// runExport prints the progress. It abandons the export once ctx ends, which is safe at any point.
func runExport(ctx context.Context, errorOutput io.Writer, exporter *export.Exporter, openSource func() (export.Source, error)) (export.Report, error) {
	var report export.Report
	result := make(chan error, 1)
	go func() {
		source, err := openSource()
		if err == nil {
			report, err = exporter.RunExport(source)
		}
		result <- err
	}()
	ticker := time.NewTicker(exportProgressInterval)
	defer ticker.Stop()
	errorOutput = &interruptibleWriter{ctx: ctx, writer: errorOutput}
	for startTime, previousRowCount := time.Now(), int64(0); ; {
		select {
		case err := <-result:
			return report, err
		case <-ticker.C:
			progress := exporter.GetProgress()
			fmt.Fprintf(errorOutput, "%6.1fs  %d of %d partitions, %d rows (%.0f/s), %d files (%s)\n",
				time.Since(startTime).Seconds(), progress.DonePartitionCount, progress.PartitionCount, progress.RowCount,
				float64(progress.RowCount-previousRowCount)/exportProgressInterval.Seconds(), progress.FileCount, formatSize(progress.Bytes))
			previousRowCount = progress.RowCount
		case <-ctx.Done():
			exporter.CancelExport(ctx.Err())
			return export.Report{}, fmt.Errorf("stopped: %w; run the command again to resume", context.Cause(ctx))
		}
	}
}

func printExportReport(output io.Writer, isJSON bool, report export.Report) error {
	if isJSON {
		return printJSON(output, report)
	}
	text := fmt.Sprintf("Exported %s in %s (%s)", english.Plural(int(report.RowCount), "row", ""), english.Plural(int(report.FileCount), "file", ""), formatSize(report.Bytes))
	if report.ResumedPartitionCount > 0 {
		text += fmt.Sprintf("; %d of %d partitions were already finished", report.ResumedPartitionCount, report.PartitionCount)
	}
	if report.IsComplete {
		text += ". The export is complete, and " + export.ManifestName + " lists its files."
	} else {
		text += ". Other parts have not finished."
	}
	_, err := fmt.Fprintln(output, text)
	return err
}
