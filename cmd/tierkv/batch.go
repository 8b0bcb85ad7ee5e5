package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/lostwrites"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// maxLineSize admits a value and an expected value of the largest size, both with every byte escaped as \u00XX.
const maxLineSize = 13 * kv.MaxValueSize

func newBatchCommand() *cobra.Command {
	return newGroupCommand("batch", "Read or write many keys, with a result for each", newBatchGetCommand(), newBatchWriteCommand())
}

func newBatchGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get [KEY...]",
		Short: "Print the values of many keys",
		Long: `Print the values of the given keys, or of the keys on the lines of the input. The output is not a snapshot.
Each output line has the key, the status and the value, separated by tabs.`,
		Example: "  tierkv batch get a b c\n  tierkv batch get --file keys.txt --json",
	}
	b := addBatchFlags(command)
	b.hasKeyLines = true
	b.parseLine = func(line []byte) (request kv.Request, isLost bool, err error) {
		request.Kind = kv.KindGet
		request.Key, err = b.encoding.decodeArgument("key", string(line))
		return request, false, err
	}
	return command
}

func newBatchWriteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "write",
		Short: "Put and delete many keys",
		Long: `Apply the writes on the lines of the input, each a JSON object as ` + "`scan --json`" + ` prints it:
"key", and "value" or "delete": true. "if_absent": true, "if_present": true, "if_value" or "if_newer": N adds a condition.
"key_hex", "value_hex" and "if_value_hex" hold binary data.

Writes of one key keep their order. Each output line has the key and the status.

Each line succeeds or fails by itself. With --atomic, consecutive lines of one key group, at most 64, are applied together
or not at all, except that a line whose "if_newer" does not hold is only reported as skipped.
A line with "lost": true, from a node's lost-writes/ directory, is skipped if it could undo a write or deletion of its key.
The exit code is then 1.`,
		Example: `  tierkv scan --prefix m/ --json | tierkv batch write --endpoints other:7401
  echo '{"key": "a", "value": "2", "if_value": "1"}' | tierkv batch write`,
		Args: cobra.NoArgs,
	}
	b := addBatchFlags(command)
	b.parseLine = parseWriteLine
	command.Flags().BoolVar(&b.showsProgress, "progress", false, "print only the lines that do not succeed, and the count of all on standard error")
	command.Flags().BoolVar(&b.isAtomic, "atomic", false, "apply consecutive lines of one key group together")
	command.Flags().StringSliceVar(&b.lost.forcedNames, "force-lost", nil,
		"apply lost writes even to keys of these `kinds`: changed, deleted, unreadable")
	return command
}

// batchRun streams an input of any length through batches of bounded size.
type batchRun struct {
	invocation
	ctx       context.Context //nolint:containedctx // A batchRun lasts for one command.
	encoding  *hexFlag
	parseLine func(line []byte) (request kv.Request, isLost bool, _ error)
	// hasKeyLines is set if a line is a key, in which white space and U+FEFF are significant.
	hasKeyLines             bool
	isAtomic, showsProgress bool
	progressTime            time.Time
	// inputFile is nil unless the input is a file or pipe.
	inputFile *os.File
	// atomic, which isAtomic adds, replaces lines.
	atomic *atomicBatch
	lost   lostLines

	lines     []batchLine
	isWritten map[string]bool
	size      int
	window    rpc.Window
	// counts has the number of results by exit code.
	counts             [exitOutcomeUnknown + 1]int
	hasWritten         bool
	hasRequestedRoutes bool
	lastPrinted        int
	// hasFeedLines is set once a line has had the field that `feed read` adds.
	hasFeedLines bool
}

// batchLine is one input line. err is set if it is invalid, and then it is not sent.
type batchLine struct {
	number  int
	request kv.Request
	err     error
	// sequence is zero unless the line is a change from `feed read`.
	sequence uint64
	// isLost is set for a line of an export of lost writes.
	isLost bool
}

func (l *batchLine) newInvalidResponse(err error) kv.Response {
	return kv.Response{Status: kv.StatusInvalid, Message: fmt.Sprintf("line %d: %v", l.number, err)}
}

func addBatchFlags(command *cobra.Command) *batchRun {
	flags, b := addClientFlags(command, noTimeout), &batchRun{encoding: addHexFlag(command), isWritten: map[string]bool{}, window: rpc.NewWindow()}
	path := command.Flags().StringP("file", "f", "-", "read the lines from this `path`; - is standard input")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input := command.InOrStdin()
		forcedConflicts, err := b.lost.parseForcedConflicts()
		if err != nil {
			return err
		}
		if len(arguments) > 0 && command.Flags().Changed("file") {
			return newUsageError("expected either KEY arguments or --file")
		} else if *path != "-" {
			ctx, cancel := flags.newStreamContext(command)
			defer cancel()
			// Opening a FIFO blocks until it has a writer.
			file, err := runInterruptibly(ctx, 0, func() (*os.File, error) { return os.Open(*path) })
			if errors.Is(err, errBlocked) {
				return fmt.Errorf("--file: %w", err)
			} else if err != nil {
				return newUsageError("--file: %w", err)
			}
			defer file.Close()
			input = file
		}
		return flags.runWithRouter(command, func(current invocation) (err error) {
			output := bufio.NewWriterSize(current.output, 64<<10)
			b.ctx, b.invocation, b.output = command.Context(), current, output
			b.lost.loader, b.lost.skipCounts = lostwrites.NewLoader(b.router, forcedConflicts), map[lostwrites.Conflict]int{}
			if b.isAtomic {
				if b.atomic, err = newAtomicBatch(b); err != nil {
					return err
				}
			}
			b.inputFile, _ = input.(*os.File)
			flushLines := func(isBatchEnd bool) (hasKeptLines bool, _ error) {
				err := cmp.Or(b.runCompleteLines(isBatchEnd), output.Flush())
				if b.hasFeedLines && b.counts[exitUsage] > 0 {
					// An empty pipe would acknowledge the refused lines.
					if isBatchEnd {
						err = cmp.Or(err, newUsageError("the cursor of `feed read` stays before the refused lines; read them into a file to pass them"))
					}
					return true, err
				}
				return b.isAtomic && len(b.atomic.open.lines) > 0, err
			}
			err = b.addInput(arguments, newFlushingReader(current.streamContext, input, flushLines))
			if b.showsProgress {
				b.printProgress(0)
			}
			err = cmp.Or(err, output.Flush())
			b.printSkipCounts()
			return b.summarizeResults(err)
		})
	}
	return b
}

// addInput runs the arguments, or else the lines of input.
func (b *batchRun) addInput(arguments []string, input *flushingReader) error {
	for index, argument := range arguments {
		if err := b.addLine(index+1, []byte(argument)); err != nil {
			return err
		}
	}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	// After an error, Scan returns the truncated line.
	isFirstLine := true
	for number := 1; len(arguments) == 0 && scanner.Scan() && scanner.Err() == nil; number++ {
		line, isLiteral := scanner.Bytes(), b.hasKeyLines && !b.encoding.isSet
		// Concatenated files have a byte-order mark on later lines too.
		if number == 1 || !isLiteral {
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
		}
		if number == 1 && (bytes.HasPrefix(line, []byte("\xff\xfe")) || bytes.HasPrefix(line, []byte("\xfe\xff"))) {
			return newUsageError("the input starts with the byte-order mark of UTF-16, expected UTF-8")
		}
		if len(line) == 0 || !isLiteral && len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if isFirstLine && !b.hasKeyLines && !bytes.HasPrefix(bytes.TrimSpace(line), []byte("{")) {
			return newUsageError("line %d starts with %.20q, expected JSON lines; `tierkv import run` loads CSV, Parquet and gzipped files", number, line)
		}
		isFirstLine = false
		if err := b.addLine(number, line); err != nil {
			return err
		}
	}
	if input.flushErr != nil {
		return input.flushErr
	} else if errors.Is(scanner.Err(), errBlocked) {
		return fmt.Errorf("read the input: %w", scanner.Err())
	}
	runRemaining := b.runLines
	if b.isAtomic {
		readErr := scanner.Err()
		if _, isUnfinished := findUnfinishedBatch(b.inputFile); isUnfinished && readErr == nil {
			readErr = errors.New("`feed read` has not finished its last batch")
		}
		runRemaining = func() error { return b.atomic.finishInput(readErr) }
	}
	if err := runRemaining(); err != nil || scanner.Err() == nil {
		return err
	}
	return newUsageError("read the input, whose lines may have %d bytes: %w", maxLineSize, scanner.Err())
}

// runCompleteLines runs the collected lines, except those of an atomic write that the next line may continue.
func (b *batchRun) runCompleteLines(isBatchEnd bool) error {
	switch {
	case b.isAtomic && isBatchEnd:
		return b.atomic.finishInput(nil)
	case b.isAtomic:
		return b.atomic.runClosed()
	case len(b.lines) == 0:
		return nil
	}
	return b.runLines()
}

func (b *batchRun) addLine(number int, text []byte) error {
	line := batchLine{number: number}
	b.hasFeedLines = b.hasFeedLines || !b.hasKeyLines && bytes.Contains(text, []byte(`"sequence":`))
	line.request, line.isLost, line.err = b.parseLine(text)
	if line.err == nil && line.isLost && b.isAtomic {
		line.err = errors.New("a lost write cannot be part of an atomic write; omit --atomic")
	} else if line.err == nil {
		line.err = line.request.Validate()
	}
	if b.isAtomic {
		line.sequence = findSequence(text)
		return b.atomic.addLine(line)
	}
	request, maxCount := &line.request, kv.MaxBatchCount
	if request.Kind == kv.KindGet {
		maxCount = int(b.window)
	}
	if len(b.lines) >= maxCount || b.size+request.GetDataSize() > kv.MaxBatchSize || b.isWritten[string(request.Key)] {
		if err := b.runLines(); err != nil {
			return err
		}
	}
	if b.lines, b.size = append(b.lines, line), b.size+request.GetDataSize(); request.Kind.IsWrite() {
		b.isWritten[string(request.Key)] = true
	}
	return nil
}

// runLines prints the results of the collected lines. It fails if the cluster did not serve one, since a later write of that key must not follow.
func (b *batchRun) runLines() error {
	var requests, lostWrites []kv.Request
	for _, line := range b.lines {
		if line.err == nil && line.isLost {
			lostWrites = append(lostWrites, line.request)
		} else if line.err == nil {
			requests = append(requests, line.request)
		}
	}
	deadline := b.getStepDeadline()
	if !b.hasRequestedRoutes && len(requests) > 0 && requests[0].Kind.IsWrite() {
		// Without routes, all values would go to any node, and then again to the leaders. The writes report a failure.
		b.hasRequestedRoutes = true
		_ = b.router.LoadRoutes(keyspace.UserSpan, deadline)
	}
	responses, largestSize := rpc.ExecuteBatch(b.ctx, b.router, requests, deadline), 0
	lostResults := b.lost.loader.LoadWrites(lostWrites, deadline)
	var failure, printErr error
	for _, line := range b.lines {
		var result lostwrites.Result
		switch {
		case line.err != nil:
			result.Response = line.newInvalidResponse(line.err)
		case line.isLost:
			result, lostResults = lostResults[0], lostResults[1:]
		default:
			result.Response, responses = responses[0], responses[1:]
		}
		response := &result.Response
		if getExitCode(response.GetError()) >= exitUnavailable {
			failure = cmp.Or(failure, response.GetError())
		}
		largestSize = max(largestSize, len(response.Value))
		if result.SkipReason != "" {
			printErr = cmp.Or(printErr, b.recordSkip(&line, result.SkipReason))
		} else {
			printErr = cmp.Or(printErr, b.recordResult(&line, response, response.Status.String()))
		}
	}
	b.window.Adjust(len(b.lines), largestSize)
	clear(b.lines)
	clear(b.isWritten)
	b.lines, b.size = b.lines[:0], 0
	return cmp.Or(printErr, failure)
}

// recordResult counts the result of a line, and prints it with status.
func (b *batchRun) recordResult(line *batchLine, response *kv.Response, status string) error {
	exitCode := getExitCode(response.GetError())
	b.counts[exitCode]++
	b.hasWritten, b.lastPrinted = b.hasWritten || exitCode == exitSuccess && line.request.Kind.IsWrite(), line.number
	if b.showsProgress && exitCode == exitSuccess {
		b.printProgress(backupProgressInterval)
		return nil
	}
	return b.printResult(&line.request, response, status)
}

func (b *batchRun) printProgress(minInterval time.Duration) {
	if now := time.Now(); b.progressTime.IsZero() && minInterval > 0 {
		b.progressTime = now
	} else if now.Sub(b.progressTime) >= minInterval {
		b.progressTime = now
		_, _ = fmt.Fprintf(b.errorOutput, "%d lines succeeded, up to line %d\n", b.counts[exitSuccess], b.lastPrinted)
	}
}

type resultJSON struct {
	entryJSON
	Status  string `json:"status"`
	Message string `json:"message,omitempty"`
}

func (b *batchRun) printResult(request *kv.Request, response *kv.Response, status string) (err error) {
	key, hasValue := request.Key[:min(len(request.Key), kv.MaxKeySize)], request.Kind == kv.KindGet && response.Status == kv.StatusOK
	if b.isJSON {
		result := resultJSON{Status: strings.ReplaceAll(status, " ", "_"), Message: response.Message}
		if result.Key, result.KeyHex = encodeJSONBytes(key); hasValue {
			result.Value, result.ValueHex = encodeJSONBytes(response.Value)
		}
		return printJSON(b.output, result)
	}
	fields := []string{b.encoding.formatBytes(key), status}
	if hasValue {
		fields = append(fields, b.encoding.formatBytes(response.Value))
	} else if response.Message != "" {
		fields = append(fields, formatBytes(response.Message))
	}
	_, err = io.WriteString(b.output, strings.Join(fields, "\t")+"\n")
	return err
}

// summarizeResults returns the error with the highest exit code of any result. stopErr is why the input was not finished, if it was not.
func (b *batchRun) summarizeResults(stopErr error) error {
	exitCode, totalCount := getExitCode(stopErr), 0
	for code, count := range b.counts {
		if totalCount += count; count > 0 {
			exitCode = max(exitCode, code)
		}
	}
	if exitCode == exitSuccess {
		return nil
	}
	if exitCode == exitUnavailable && b.hasWritten {
		// Code 3 promises that nothing changed.
		exitCode = exitOutcomeUnknown
	}
	err := fmt.Errorf("%d of %d keys did not succeed", totalCount-b.counts[exitSuccess], totalCount)
	if stopErr != nil && totalCount == 0 {
		err = fmt.Errorf("nothing was sent: %w", stopErr)
	} else if stopErr != nil {
		err = errors.Join(err, fmt.Errorf("nothing after line %d was sent: %w", b.lastPrinted, stopErr))
	}
	return &exitError{err, exitCode}
}
