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
}

func (o ImportOptions) convertOptions() importapi.Options {
	return importapi.Options{Prefix: keyspace.Key(o.Prefix), AllowsDeletedKeys: o.AllowDeletedKeys, ReplacesUnfinishedRun: o.ReplaceUnfinishedRun, WriteTime: o.WriteTime}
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

// BeginImport makes the cluster remember deletions under the prefix, until an Import of it succeeds or is aborted.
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

// Import adds rows, in any order, straight to the cold tier. It changes only keys that are absent and were not deleted.
// It reads and checks all rows first, and does not retain their slices. Repeating it after ErrOutcomeUnknown resumes.
// With AllowDeletedKeys, a cancelled call leaves the import open: later deletions then hide rows until AbortImport.
// Success ends the import, so pass all rows that need the deletions since BeginImport to one call.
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
	if err == nil {
		defer sorter.Close()
		input, err = sortRows(ctx, sorter, options.Prefix, rows)
	}
	if _, isDuplicate := errors.AsType[*importsort.DuplicateError](err); isDuplicate {
		err = convertError(ctx, kv.NewError(kv.StatusInvalid, "%v", err))
	}
	if err != nil && ctx.Err() == nil {
		return importapi.AddAbortError(err, c.runImportStep(ctx, func(client importapi.Client) error { return client.CancelRun(prepared) }))
	} else if err != nil {
		return err
	}
	return c.runImportStep(ctx, func(client importapi.Client) error { return client.RunImport(prepared, input) })
}

func sortRows(ctx context.Context, sorter *importsort.Sorter, prefix []byte, rows iter.Seq2[Entry, error]) (importapi.Input, error) {
	writer := sorter.NewWriter(importsort.DefaultMemoryLimit)
	for row, err := range rows {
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
