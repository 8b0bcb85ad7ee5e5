package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	cursorInterval = time.Second
	// maxCursorFileSize refuses a wrong path quickly.
	maxCursorFileSize = 256 << 20
)

// changeJSON is a line of `batch write`, or a span change.
type changeJSON struct {
	Key      *string `json:"key,omitempty"`
	KeyHex   string  `json:"key_hex,omitempty"`
	Value    *string `json:"value,omitempty"`
	ValueHex string  `json:"value_hex,omitempty"`
	IsDelete bool    `json:"delete,omitempty"`
	Span     string  `json:"span,omitempty"`
	Start    *string `json:"start,omitempty"`
	StartHex string  `json:"start_hex,omitempty"`
	End      *string `json:"end,omitempty"`
	EndHex   string  `json:"end_hex,omitempty"`
	Sequence uint64  `json:"sequence"`
}

// feedRead is one run of `feed read`.
type feedRead struct {
	name, cursorPath string
	options          feedapi.ReadOptions
	encoding         *hexFlag
	output           *feedOutput
}

func newFeedReadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "read NAME --cursor-file FILE",
		Short: "Print a feed's changes, in order for each key",
		Long: `Print a feed's changes, in order for each key. With --json, each put and delete is a line for ` + "`tierkv batch write`" + `.
The cursor file is replaced once a second and at the end, after the changes before it have been synced to a file, or taken
from a pipe. So a run after a crash repeats some changes, and skips none.
Without the file, the command starts after --from-snapshot, or else at the feed's creation.
Without --follow, it ends once it has printed all changes that were acknowledged before its start.
The exit code is 1 if changes after the cursor no longer exist.`,
		Example: `  tierkv feed read fraud --cursor-file fraud.cursor --follow --json
  tierkv feed read fraud --cursor-file part2.cursor --from-snapshot base --part 2/4 --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, read := addClientFlags(command, noTimeout), &feedRead{encoding: addHexFlag(command)}
	command.Flags().StringVar(&read.cursorPath, "cursor-file", "", "`path` of the file that holds the position (required)")
	command.Flags().StringVar(&read.options.Snapshot, "from-snapshot", "", "without a cursor file, start right after the snapshot with this `name`")
	command.Flags().BoolVar(&read.options.ShouldFollow, "follow", false, "wait for further changes")
	command.Flags().StringVar(&read.options.Consumer, "consumer", "", "`name` under which lists and metrics show the lag (default: that of the cursor file)")
	prefixText := command.Flags().String("prefix", "", "only the feed's keys that start with this `key`")
	partText := command.Flags().String("part", "1/1", "print only part `I/N` of the keys, with I from 1 to N")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefix, err := read.encoding.decodeArgument("--prefix", *prefixText)
		if err != nil {
			return err
		}
		read.name, read.options.Prefix = arguments[0], keyspace.Key(prefix)
		if read.options.Part, err = parseFeedPart(*partText); err != nil {
			return err
		} else if read.options.Cursor, err = readCursorFile(read.cursorPath); err != nil {
			return err
		} else if command.Flags().Changed("from-snapshot") && read.options.Snapshot == "" {
			return newUsageError("--from-snapshot is empty, expected the name of a snapshot")
		}
		if name := filepath.Base(read.cursorPath); read.options.Consumer == "" && feedmeta.ValidateName("consumer", name) == nil {
			read.options.Consumer = name
		}
		return flags.runWithRouter(command, func(current invocation) error {
			read.output = openFeedOutput(current.streamContext, command.OutOrStdout())
			defer read.output.close()
			if err := read.printChanges(command.Context(), current); errors.Is(err, feedapi.ErrGap) {
				return newCheckError("feed read: %w", err)
			} else if err != nil {
				return fmt.Errorf("feed read: %w", err)
			}
			return nil
		})
	}
	return command
}

func parseFeedPart(text string) (part feedmeta.Part, _ error) {
	_, err := fmt.Sscanf(text, "%d/%d", &part.Index, &part.Count)
	if part.Index--; err != nil || part.Validate() != nil || part.String() != text {
		return part, newUsageError("--part is %.40q, expected I/N with 1 <= I <= N <= %d", text, feedmeta.MaxPartCount)
	}
	return part, nil
}

// readCursorFile returns nil if the file does not exist.
func readCursorFile(path string) ([]byte, error) {
	switch info, err := os.Stat(path); {
	case path == "":
		return nil, newUsageError("--cursor-file is required")
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err == nil && (!info.Mode().IsRegular() || info.Size() == 0 || info.Size() > maxCursorFileSize):
		return nil, newUsageError("--cursor-file %s is empty or is not a cursor file; name a file that does not exist to start without a cursor", path)
	}
	cursor, err := os.ReadFile(path)
	if err == nil {
		_, err = feedmeta.DecodeCursor(cursor)
	}
	if err != nil {
		return nil, newUsageError("--cursor-file %s: %w", path, err)
	}
	return cursor, nil
}

// printChanges succeeds if signalContext ends a read with --follow, which has no other end.
func (r *feedRead) printChanges(signalContext context.Context, current invocation) error {
	if current.deadline.IsZero() {
		r.options.StallTimeout = feedapi.DefaultStallTimeout
	}
	consumer, err := feedapi.NewClient(current.router, current.deadline).OpenFeed(r.name, r.options, nil)
	if err != nil {
		return err
	}
	defer consumer.Close()
	// An unusable path is reported before any change is printed.
	if err := r.storeCursor(consumer); err != nil {
		return newUsageError("%w", err)
	}
	var lines bytes.Buffer
	for storeTime := time.Now(); ; lines.Reset() {
		changes, readErr := rpc.ReadFeedBatch(current.streamContext, consumer, cursorInterval)
		for _, change := range changes {
			if err := r.printChange(&lines, change, current.isJSON); err != nil {
				return err
			}
		}
		if err := r.output.writeLines(lines.Bytes()); err != nil {
			return err
		}
		if readErr != nil || time.Since(storeTime) >= cursorInterval {
			if err := r.output.waitUntilDelivered(current.streamContext); err != nil {
				return fmt.Errorf("the next run repeats the last changes: %w", err)
			} else if err := r.storeCursor(consumer); err != nil {
				return err
			}
			storeTime = time.Now()
		}
		if errors.Is(readErr, io.EOF) || readErr != nil && r.options.ShouldFollow && signalContext.Err() != nil && !errors.Is(readErr, feedapi.ErrGap) {
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

func (r *feedRead) storeCursor(consumer *feedapi.Consumer) error {
	if err := vfs.ReplaceOSFile(r.cursorPath, append(consumer.GetCursor(), '\n')); err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}

func (r *feedRead) printChange(output *bytes.Buffer, change feedmeta.Change, isJSON bool) error {
	line := output.AvailableBuffer()
	switch {
	case !isJSON:
		line = append(strconv.AppendUint(line, uint64(change.Sequence), 10), '\t')
		if line = r.encoding.appendBytes(append(append(line, change.Kind.GetName()...), '\t'), change.Key); change.Kind != feedmeta.KindDelete {
			line = r.encoding.appendBytes(append(line, '\t'), change.Value)
		}
	case change.Kind == feedmeta.KindPut && isPrintableASCII(change.Key) && isPrintableASCII(change.Value):
		line = appendEscapedASCII(append(line, `{"key":"`...), change.Key)
		line = appendEscapedASCII(append(line, `","value":"`...), change.Value)
		line = append(strconv.AppendUint(append(line, `","sequence":`...), uint64(change.Sequence), 10), '}')
	default:
		return printJSON(output, newChangeJSON(change))
	}
	_, err := output.Write(append(line, '\n'))
	return err
}

func newChangeJSON(change feedmeta.Change) changeJSON {
	encoded := changeJSON{Sequence: uint64(change.Sequence), IsDelete: change.Kind == feedmeta.KindDelete}
	if change.Kind.IsSpanChange() {
		encoded.Span = change.Kind.GetName()
		encoded.Start, encoded.StartHex = encodeJSONBytes(change.Key)
		encoded.End, encoded.EndHex = encodeJSONBytes(change.Value)
	} else if encoded.Key, encoded.KeyHex = encodeJSONBytes(change.Key); !encoded.IsDelete {
		encoded.Value, encoded.ValueHex = encodeJSONBytes(change.Value)
	}
	return encoded
}
