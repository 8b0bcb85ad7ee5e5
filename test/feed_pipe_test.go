package test

import (
	"bytes"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The lines have 64 bytes, so a full pipe would end with a whole line, and inside a write of three.
func TestKilledFeedReadDividesNoAtomicWrite(t *testing.T) {
	c := startGroupCluster(t)
	c.runCommand("feed", "create", "all")
	var lines []string
	for index := range 3000 {
		lines = append(lines, fmt.Sprintf(`{"key":"m/%04d/%d","value":"012345678901"}`, index/3, index%3))
	}
	c.tryAtomicBatch(lines...).requireSuccess(t)

	reader := exec.CommandContext(newOperationContext(t), getProgram(t), "feed", "read", "all", "--json",
		"--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--endpoints", c.Nodes[0].Address)
	pipe, err := reader.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, reader.Start())
	output := make([]byte, 1)
	_, err = io.ReadFull(pipe, output)
	requireNoError(t, err)
	requireNoError(t, reader.Process.Kill())
	// Reading on before the process has ended would let it finish its write.
	_, err = reader.Process.Wait()
	requireNoError(t, err)
	remainder, err := io.ReadAll(pipe)
	requireNoError(t, err)
	if output = append(output, remainder...); bytes.IndexByte(output, '\n') != 63 || len(output) >= 64*len(lines) {
		t.Fatalf("the output has %d bytes and starts with %.80q, expected a part of the lines of 64 bytes", len(output), output)
	}

	writer := exec.CommandContext(newOperationContext(t), getProgram(t), "batch", "write", "--atomic", "--endpoints", c.Nodes[0].Address)
	writer.Stdin = bytes.NewReader(bytes.ReplaceAll(output, []byte(`"0123`), []byte(`"copy`)))
	err = writer.Run()
	if rowCount := strings.Count(c.runCommand("scan"), "copy"); err == nil || rowCount%3 != 0 || rowCount == 0 {
		t.Errorf("batch write has applied %d rows, and its error is %v, expected whole writes of 3 rows and an error", rowCount, err)
	}
}
