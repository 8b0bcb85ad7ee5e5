package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

// ImportOptions describes an import.
type ImportOptions struct {
	// Prefix is required of every key. It identifies the import.
	Prefix []byte
	// AllowDeletedKeys accepts that keys which were deleted before the import began may return.
	AllowDeletedKeys bool
	// ReplaceUnfinishedRun lets Import take over from one with other rows that is in progress or has stopped. That one then fails.
	ReplaceUnfinishedRun bool
	// WriteTime is the time from which retention counts. It is required under a retention rule.
	WriteTime time.Time
	// TemporaryDirectory holds the sorted, compressed rows. The default is that of the system.
	TemporaryDirectory string
	// KeepOpen leaves the import open after a successful Import, until one without it or FinishImport.
	KeepOpen bool
	// ReportSummary, if set, is called before a successful Import returns. The rows are then compared with the
	// existing keys, which reads those.
	ReportSummary func(ImportSummary)
}

// ImportSummary accounts for the rows of one Import.
type ImportSummary struct {
	// ReadCount counts all rows, and RepeatedCount those that equal an earlier one.
	ReadCount, RepeatedCount int64
	// IsCompared says whether the remaining counts are known. That needs cluster version 6.
	IsCompared bool
	AddedCount int64
	// These rows are hidden by an existing key with the same value, by one with another value, and by a deletion.
	EqualCount, DifferentCount, DeletedCount int64
}

func newImportSummary(readCount, keyCount int64, comparison importapi.Comparison) ImportSummary {
	summary := ImportSummary{ReadCount: readCount, RepeatedCount: readCount - keyCount, IsCompared: comparison.IsComplete}
	if comparison.IsComplete {
		summary.AddedCount = keyCount - comparison.CountRows()
		summary.EqualCount = comparison.EqualCount
		summary.DifferentCount = comparison.DifferentCount
		summary.DeletedCount = comparison.DeletedCount
	}
	return summary
}

func (o ImportOptions) convertOptions() importapi.Options {
	return importapi.Options{
		Prefix: keyspace.Key(o.Prefix), AllowsDeletedKeys: o.AllowDeletedKeys,
		ReplacesUnfinishedRun: o.ReplaceUnfinishedRun, WriteTime: o.WriteTime, KeepsOpen: o.KeepOpen,
	}
}

// runImportStep returns at the end of ctx, when the calls in progress may still take effect.
func (c *Client) runImportStep(ctx context.Context, run func(importapi.Client) error) error {
	deadline, _ := ctx.Deadline()
	result := make(chan error, 1)
	go func() { result <- run(importapi.Client{Router: c.router, Deadline: deadline, CheckCanceled: ctx.Err}) }()
	select {
	case err := <-result:
		if status := kv.GetStatus(err); status == kv.StatusRetry || status == kv.StatusFailed {
			err = kv.NewError(kv.StatusUnknown, "%v", err)
		}
		return convertError(ctx, err)
	case <-ctx.Done():
		return convertError(ctx, kv.NewError(kv.StatusUnknown, "the step of the import was interrupted; repeat it"))
	}
}

// BeginImport makes the cluster remember deletions under the prefix, until the import ends.
func (c *Client) BeginImport(ctx context.Context, options ImportOptions) error {
	return c.runImportStep(ctx, func(client importapi.Client) error { return client.BeginImport(options.convertOptions()) })
}

// AbortImport ends any open import of prefix. The rows that it has loaded stay.
func (c *Client) AbortImport(ctx context.Context, prefix []byte) error {
	return c.runImportStep(ctx, func(client importapi.Client) error {
		_, err := client.AbortImport(keyspace.Key(prefix))
		return err
	})
}

// FinishImport ends any open import of prefix, after calls of Import with KeepOpen. It fails with ErrInvalidArgument if
// one of those has not finished, or if a restore or recovery may have removed their rows.
func (c *Client) FinishImport(ctx context.Context, prefix []byte) error {
	return c.runImportStep(ctx, func(client importapi.Client) error {
		_, err := client.FinishImport(keyspace.Key(prefix))
		return err
	})
}

// Import adds rows, in any order, straight to the cold tier. It changes only keys that are absent and were not deleted.
// It reads and checks all rows first, and does not retain their slices. Repeating it after ErrOutcomeUnknown resumes.
// With AllowDeletedKeys, a cancelled call leaves the import open: later deletions then hide rows until AbortImport.
// Success ends the import, and with it the memory of the deletions since BeginImport, unless KeepOpen is set.
func (c *Client) Import(ctx context.Context, options ImportOptions, rows iter.Seq2[Entry, error]) error {
	var prepared importapi.Options
	if err := c.runImportStep(ctx, func(client importapi.Client) (err error) {
		prepared, err = client.PrepareRun(options.convertOptions())
		return err
	}); err != nil {
		return err
	}
	sorter, err := importsort.NewSorter(options.TemporaryDirectory)
	var input importapi.Input
	var readCount int64
	if err == nil {
		defer sorter.Close()
		input, err = sortRows(ctx, sorter, options.Prefix, rows, &readCount)
	}
	if _, isDuplicate := errors.AsType[*importsort.DuplicateError](err); isDuplicate {
		err = convertError(ctx, kv.NewError(kv.StatusInvalid, "%v", err))
	}
	if err != nil && ctx.Err() == nil {
		return importapi.AddAbortError(err, c.runImportStep(ctx, func(client importapi.Client) error { return client.CancelRun(prepared) }))
	} else if err != nil {
		return err
	}
	if options.ReportSummary != nil {
		prepared.Comparison = &importapi.Comparison{}
	}
	err = c.runImportStep(ctx, func(client importapi.Client) error { return client.RunImport(prepared, input) })
	if err == nil && options.ReportSummary != nil {
		options.ReportSummary(newImportSummary(readCount, input.CountRows(), *prepared.Comparison))
	}
	return err
}

func sortRows(ctx context.Context, sorter *importsort.Sorter, prefix []byte, rows iter.Seq2[Entry, error], readCount *int64) (importapi.Input, error) {
	writer := sorter.NewWriter(importsort.DefaultMemoryLimit)
	for row, err := range rows {
		*readCount++
		if err == nil {
			err = cmp.Or(ctx.Err(), convertError(ctx, importapi.CheckRow(prefix, row.Key, row.Value)))
		}
		if err == nil {
			err = writer.AddRow(row.Key, row.Value)
		}
		if err != nil {
			return importapi.Input{}, err
		}
	}
	if err := writer.Flush(); err != nil {
		return importapi.Input{}, err
	}
	return sorter.Finish(ctx.Err)
}
