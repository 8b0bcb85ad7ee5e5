package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestBlockedOutputBlocksOnlyAuditRecords(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const recordCount = 100_000
		reader, writer := io.Pipe()
		log, err := newNodeLog(writer, "info", "text")
		if err != nil {
			t.Fatal(err)
		}
		log.logger.Info("first")
		synctest.Wait()
		for range recordCount {
			log.logger.Info("ordinary")
		}
		log.queue.flushRecords(logFlushTimeout)
		writtenCount, lines := -1, bufio.NewScanner(reader)
		for lines.Scan() && !strings.Contains(lines.Text(), "dropped") {
			writtenCount++
		}
		if expected := fmt.Sprint("record_count=", recordCount-writtenCount); !strings.HasSuffix(lines.Text(), expected) {
			t.Errorf("after %d records came %q, expected %s", writtenCount, lines.Text(), expected)
		}

		var isAudited atomic.Bool
		go func() {
			log.auditLogger.Info("audit")
			isAudited.Store(true)
		}()
		if synctest.Wait(); isAudited.Load() {
			t.Error("the audit logger returned before the output took its record")
		}
		lines.Scan()
	})
}
