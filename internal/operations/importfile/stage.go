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
	// RowCount is the progress.
	RowCount atomic.Int64
}

// StageFiles returns the rows of files in key order.
func (s *Stager) StageFiles(ctx context.Context, files []File) (importapi.Input, error) {
	workerCount := max(min(len(files), runtime.GOMAXPROCS(0), s.MemoryLimit/minWorkerMemory), 1)
	group, groupContext := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range workerCount {
		group.Go(func() error {
			writer := s.Sorter.NewWriter(s.MemoryLimit / workerCount)
			for index := nextIndex.Add(1) - 1; index < int64(len(files)); index = nextIndex.Add(1) - 1 {
				err := s.readFile(groupContext, files[index], &s.RowCount, func(key, value []byte, _ int64) error { return writer.AddRow(key, value) })
				// The blocks, and so the input's ID, must not depend on which worker reads a file.
				if err == nil {
					err = writer.Flush()
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	input, err := importapi.Input{}, group.Wait()
	if err == nil {
		input, err = s.Sorter.Finish(ctx.Err)
	}
	if duplicate, isDuplicate := errors.AsType[*importsort.DuplicateError](err); isDuplicate {
		err = fmt.Errorf("%w%s", duplicate, s.locateKey(ctx, files, duplicate.Key))
	}
	return input, err
}

func (s *Stager) readFile(ctx context.Context, file File, total *atomic.Int64, visit func(key, value []byte, position int64) error) error {
	content, err := file.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	rowCount := int64(0)
	err = s.Parser.ReadRows(content, func(key, value []byte, position int64) error {
		if rowCount++; rowCount%progressRowCount == 0 {
			if total.Add(progressRowCount); ctx.Err() != nil {
				return ctx.Err()
			}
		}
		return visit(key, value, position)
	})
	if total.Add(rowCount % progressRowCount); err != nil {
		return fmt.Errorf("%s: %w", file.Name, err)
	}
	return nil
}

// locateKey reads the files again, to name the first two rows of key that differ. It finds none in a pipe.
func (s *Stager) locateKey(ctx context.Context, files []File, key string) string {
	var positions []string
	var firstValue string
	errFound := errors.New("both rows are found")
	for _, file := range files {
		err := s.readFile(ctx, file, new(atomic.Int64), func(candidate, value []byte, position int64) error {
			if string(candidate) == key && (positions == nil || string(value) != firstValue) {
				firstValue, positions = string(value), append(positions, file.Name+", "+s.Parser.FormatPosition(position))
			}
			if len(positions) == 2 {
				return errFound
			}
			return nil
		})
		if errors.Is(err, errFound) {
			return ": " + strings.Join(positions, " and ")
		}
	}
	return ""
}
