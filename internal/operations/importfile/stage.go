package importfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/importsort"
)

const (
	// progressRowCount rows pass between two checks of the context.
	progressRowCount = 1 << 14
	minWorkerMemory  = 32 << 20
)

// File is an input.
type File struct {
	Name string
	Open func() (io.ReadCloser, error)
}

// Stager reads and checks all files before any row is sent.
type Stager struct {
	Parser      *Parser
	Sorter      *importsort.Sorter
	MemoryLimit int
	// Rejects is nil if an invalid row is an error. StageFiles closes it.
	Rejects *Rejects
	// RowCount is the progress. It counts the valid rows.
	RowCount atomic.Int64

	skippedCount atomic.Int64
}

// Counts accounts for the rows of the files. ReadCount is the sum of the input's rows, RepeatedCount and RejectedCount.
type Counts struct {
	ReadCount, RepeatedCount, RejectedCount int64
	// SkippedCount counts the lines and intervals that are not rows.
	SkippedCount int64
}

// repeatedHourError refuses two rows with one key, even equal ones, that may be two readings of a repeated hour.
type repeatedHourError struct{ key string }

func (e *repeatedHourError) Error() string {
	return fmt.Sprintf("key %.200q has two rows, at an hour that some clocks repeat when daylight saving ends", e.key)
}

const repeatedHourAdvice = "Convert the date and the time of day together with the filter `time`, " +
	"and name their zone, as in --time-zone Europe/Berlin. " +
	"If the clock of the files never changes, --time-zone UTC keeps the times as they are"

func (s *Stager) checkDuplicate(key []byte) error {
	switch {
	case s.Parser.mayHaveLocalKeys() && rowtemplate.MayHoldRepeatedHour(key):
	case s.Parser.mayHaveLocalClocks() && rowtemplate.MayHoldRepeatedHourAfterDay(key):
	default:
		return nil
	}
	return &repeatedHourError{string(key)}
}

// StageFiles returns the rows of files in key order.
func (s *Stager) StageFiles(ctx context.Context, files []File) (input importapi.Input, counts Counts, _ error) {
	s.Sorter.CheckDuplicate = s.checkDuplicate
	err := s.sortFiles(ctx, files)
	if s.Rejects != nil {
		counts.RejectedCount = s.Rejects.count
		err = errors.Join(err, s.Rejects.close())
	}
	if err == nil {
		input, err = s.Sorter.Finish(ctx.Err)
	}
	if duplicate, isFound := errors.AsType[*importsort.DuplicateError](err); isFound {
		err = fmt.Errorf("%w%s\n--duplicates first or last keeps one of them", duplicate, s.locateKey(ctx, files, duplicate.Key, false))
	} else if repeated, isFound := errors.AsType[*repeatedHourError](err); isFound {
		err = fmt.Errorf("%w%s\n%s", repeated, s.locateKey(ctx, files, repeated.key, true), repeatedHourAdvice)
	}
	counts.ReadCount = s.RowCount.Load() + counts.RejectedCount
	counts.RepeatedCount = s.RowCount.Load() - input.CountRows()
	counts.SkippedCount = s.skippedCount.Load()
	return input, counts, err
}

func (s *Stager) sortFiles(ctx context.Context, files []File) error {
	workerCount := max(min(len(files), runtime.GOMAXPROCS(0), s.MemoryLimit/minWorkerMemory), 1)
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range workerCount {
		group.Go(func() error {
			writer := s.Sorter.NewWriter(s.MemoryLimit / workerCount)
			for index := nextIndex.Add(1) - 1; index < int64(len(files)); index = nextIndex.Add(1) - 1 {
				writer.SourceIndex = int(index)
				if err := s.sortFile(groupContext, files[index], writer); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Stager) sortFile(ctx context.Context, file File, writer *importsort.Writer) error {
	handler := RowHandler{AddRow: func(key, value []byte, _ int64) error { return writer.AddRow(key, value) }}
	handler.NeedsOrder = s.Sorter.Duplicates != importsort.RequireEqual
	if s.Rejects != nil {
		handler.RejectRow = func(position int64, text []byte, cause error) error {
			return errors.Join(s.Rejects.addRow(file.Name, position, text, cause), ctx.Err())
		}
	}
	skippedCount, err := s.readFile(ctx, file, &s.RowCount, handler)
	if err != nil {
		return err
	}
	s.skippedCount.Add(skippedCount)
	return writer.Flush()
}

// readFile adds the number of valid rows to total.
func (s *Stager) readFile(ctx context.Context, file File, total *atomic.Int64, handler RowHandler) (skippedCount int64, _ error) {
	content, err := file.Open()
	if err != nil {
		return 0, err
	}
	defer content.Close()
	rowCount, addRow := int64(0), handler.AddRow
	handler.AddRow = func(key, value []byte, position int64) error {
		rowCount++
		if rowCount%progressRowCount == 0 {
			total.Add(progressRowCount)
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		return addRow(key, value, position)
	}
	skippedCount, err = s.Parser.ReadRows(file.Name, content, handler)
	total.Add(rowCount % progressRowCount)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", file.Name, err)
	}
	return skippedCount, nil
}

// locateKey reads the files again, to name the first two rows of key. It finds none in a pipe.
func (s *Stager) locateKey(ctx context.Context, files []File, key string, acceptsEqualValues bool) string {
	var positions []string
	var firstValue string
	errFound := errors.New("both rows are found")
	for _, file := range files {
		handler := RowHandler{RejectRow: func(int64, []byte, error) error { return ctx.Err() }}
		handler.AddRow = func(candidate, value []byte, position int64) error {
			if string(candidate) == key && (positions == nil || acceptsEqualValues || string(value) != firstValue) {
				firstValue = string(value)
				positions = append(positions, file.Name+", "+s.Parser.FormatPosition(position))
			}
			if len(positions) == 2 {
				return errFound
			}
			return nil
		}
		if _, err := s.readFile(ctx, file, new(atomic.Int64), handler); errors.Is(err, errFound) {
			return ": " + strings.Join(positions, " and ")
		}
	}
	return ""
}
