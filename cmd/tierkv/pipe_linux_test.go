package main

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// startPipedBatchWrite returns the output of a producer whose pipe `batch write` reads.
func startPipedBatchWrite(t *testing.T) *feedOutput {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer reader.Close()
		runCommandLine(t.Context(), []string{"batch", "write"}, reader, io.Discard, io.Discard)
	}()
	t.Cleanup(func() { _ = writer.Close(); <-finished })
	return openFeedOutput(t.Context(), writer)
}

func deliverLines(t *testing.T, output *feedOutput, lines string) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := output.writeLines([]byte(lines)); err != nil {
		t.Fatal(err)
	}
	return output.waitUntilDelivered(ctx)
}

func TestPipeIsEmptyOnlyOnceBatchWriteHasAppliedItsLines(t *testing.T) {
	cluster, output := startModelCluster(t), startPipedBatchWrite(t)
	for _, expected := range []string{"1", strings.Repeat("2", 1<<20), "3"} {
		err := deliverLines(t, output, `{"key":"a","value":"`+expected+`","sequence":1}`+"\n")
		if value, _ := cluster.GetValue("a"); err != nil || value != expected {
			t.Fatalf("the value is %.10q and the error is %v, expected %.10q", value, err, expected)
		}
	}
	cluster.RefuseRequests(kv.StatusFailed)
	if err := deliverLines(t, output, `{"key":"a","value":"4"}`+"\n"); !errors.Is(err, errPipeClosed) {
		t.Errorf("the delivery of a refused line gave %v, expected %v", err, errPipeClosed)
	}
}

func TestRefusedFeedLineIsNotAcknowledged(t *testing.T) {
	startModelCluster(t)
	const validLine, spanLine = `{"key":"a","value":"1","sequence":1}` + "\n", `{"span":"deleted","start":"a","end":"b","sequence":2}` + "\n"
	if err := deliverLines(t, startPipedBatchWrite(t), spanLine+validLine); !errors.Is(err, errPipeClosed) {
		t.Errorf("the delivery of a span change gave %v, expected %v", err, errPipeClosed)
	}
}

func TestFlushingReaderReturnsEachByteOfPipeOnce(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	expected := strings.Repeat("0123456789\n", 1000)
	go func() {
		defer writer.Close()
		_, _ = io.Copy(writer, iotest.OneByteReader(strings.NewReader(expected)))
	}()
	if actual, err := io.ReadAll(newFlushingReader(t.Context(), reader, func(bool) (bool, error) { return false, nil })); err != nil || string(actual) != expected {
		t.Errorf("the reader returned %d bytes and %v, expected the %d bytes of the input", len(actual), err, len(expected))
	}
}

func TestOnlyWaitingFeedReadEndsAtomicWrite(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	flushes := make(chan bool, 1<<16)
	keepLines := func(isBatchEnd bool) (bool, error) {
		flushes <- isBatchEnd
		return !isBatchEnd, nil
	}
	go func() { _, _ = io.Copy(io.Discard, newFlushingReader(t.Context(), reader, keepLines)) }()
	output := openFeedOutput(t.Context(), writer)
	if err := output.writeLines([]byte(`{"key":"m/1/a","value":"1","sequence":1}` + "\n")); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		isBatchEnd := <-flushes
		if count, _ := countUnreadBytes(output.pipeDescriptor); isBatchEnd || count != 1 {
			t.Fatalf("a pause of the writer gave isBatchEnd=%t with %d unread bytes, expected false with 1", isBatchEnd, count)
		}
	}
	if err := deliverLines(t, output, ""); err != nil {
		t.Fatal(err)
	}
	var isBatchEnd bool
	for len(flushes) > 0 {
		isBatchEnd = <-flushes
	}
	if !isBatchEnd {
		t.Error("the pipe was emptied before the last atomic write ended")
	}
}

func TestWaitingFeedReadEndsNoAtomicWriteOfAKilledOne(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	go func() {
		defer reader.Close()
		_, _ = io.Copy(io.Discard, newFlushingReader(t.Context(), reader, func(isBatchEnd bool) (bool, error) { return !isBatchEnd, nil }))
	}()
	const truncatedLines = `{"key":"m/1/a","value":"1","sequence":1}` + "\n" + `{"key":"m/1`
	if err := deliverLines(t, openFeedOutput(t.Context(), writer), truncatedLines); !errors.Is(err, errPipeClosed) {
		t.Errorf("the wait behind a truncated line gave %v, expected %v", err, errPipeClosed)
	}
}
