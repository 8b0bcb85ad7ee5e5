package test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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

func TestFeedPartsShareAPipeWithoutSplicingLines(t *testing.T) {
	c := startGroupCluster(t)
	c.runCommand("feed", "create", "all")
	// The lines of each part exceed the pipe, so both runs block inside a batch.
	const keyCount = 1000
	var lines []string
	for index := range keyCount {
		lines = append(lines, fmt.Sprintf(`{"key":"m/%04d/a","value":"%s"}`, index, strings.Repeat(fmt.Sprintf("%04d", index), 500)))
	}
	c.tryAtomicBatch(lines...).requireSuccess(t)
	pipeReader, pipeWriter, err := os.Pipe()
	requireNoError(t, err)
	defer pipeReader.Close()
	for _, part := range []string{"1/2", "2/2"} {
		reader := exec.CommandContext(newOperationContext(t), getProgram(t), "feed", "read", "all", "--json", "--part", part,
			"--cursor-file", filepath.Join(t.TempDir(), "cursor"), "--endpoints", c.Nodes[0].Address)
		reader.Stdout = pipeWriter
		requireNoError(t, reader.Start())
		defer func() { requireNoError(t, reader.Wait()) }()
	}
	requireNoError(t, pipeWriter.Close())
	intactCount := 0
	for scanner := bufio.NewScanner(pipeReader); scanner.Scan(); time.Sleep(time.Millisecond) {
		if prefix, _, _ := strings.Cut(scanner.Text(), `,"sequence":`); slices.Contains(lines, prefix+"}") {
			intactCount++
		}
	}
	if intactCount != keyCount {
		t.Errorf("%d lines are intact, expected %d", intactCount, keyCount)
	}
}

func TestAtomicBatchRefusesTheLastWriteOfAFullFeedFile(t *testing.T) {
	c := startGroupCluster(t)
	c.runCommand("feed", "create", "all")
	// The lines have 64 bytes in a file, so both limits on its size would cut a write of three at the end of a line.
	var lines []string
	for index := range 300 {
		lines = append(lines, fmt.Sprintf(`{"key":"m/%04d/%d","value":"01234567890"}`, index/3, index%3))
	}
	c.tryAtomicBatch(lines...).requireSuccess(t)
	t.Run("at a sector without attribute", func(t *testing.T) { checkFullFeedFile(t, c, "512", false) })
	t.Run("inside a sector", func(t *testing.T) { checkFullFeedFile(t, c, "448", true) })
}

func checkFullFeedFile(t *testing.T, c *testCluster, sizeLimit string, keepsAttribute bool) {
	const attribute = "user.tierkv.batch"
	path := filepath.Join(t.TempDir(), "changes")
	readFeed := func(sizeLimit string) (lineCount int) {
		const script = `prlimit --fsize="$1" "$2" feed read all --json --cursor-file "$3.cursor" --endpoints "$4" >> "$3"`
		_ = exec.CommandContext(newOperationContext(t), "sh", "-c", script, "sh", sizeLimit, getProgram(t), path, c.Nodes[0].Address).Run()
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		return bytes.Count(content, []byte("\n"))
	}
	if lineCount := readFeed(sizeLimit); lineCount != 7 {
		t.Fatalf("the full file has %d lines, expected 7", lineCount)
	} else if !keepsAttribute {
		_ = unix.Removexattr(path, attribute)
	} else if _, err := unix.Getxattr(path, attribute, nil); errors.Is(err, unix.ENOTSUP) {
		t.Skip("the file system has no extended attributes")
	}
	writer := exec.CommandContext(newOperationContext(t), getProgram(t), "batch", "write", "--atomic", "--file", path, "--endpoints", c.Nodes[0].Address)
	output, err := writer.Output()
	appliedCount := bytes.Count(output, []byte("\tok\n"))
	if err == nil || appliedCount != 6 {
		t.Errorf("batch write has applied %d lines, and its error is %v, expected two whole writes and an error", appliedCount, err)
	}
	// The applied lines are new changes of the same feed.
	if lineCount := readFeed("unlimited"); lineCount%3 != 0 || lineCount < 300+appliedCount {
		t.Errorf("the file has %d lines after the next run, expected whole writes of at least %d", lineCount, 300+appliedCount)
	}
}
