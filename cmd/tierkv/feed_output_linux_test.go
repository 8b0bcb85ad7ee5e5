package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"golang.org/x/sys/unix"
)

func TestFeedOutputNeverContinuesPartialLine(t *testing.T) {
	const line = `{"key":"a","value":"1","sequence":1}` + "\n"
	for _, test := range []struct{ content, expected string }{
		{"", line},
		{line, line + line},
		{line + line[:1], line + line},
		{line[:20], line},
		{line + `{"key":"a","value":"` + strings.Repeat("v", 1<<20), line + line},
		{line + "17\tput\ta\ttrunc", line + line},
		{strings.TrimSpace(line), line + line},
		{"other text", "other text\n" + line},
	} {
		for _, flag := range []int{0, os.O_APPEND} {
			path := filepath.Join(t.TempDir(), "changes")
			file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|flag, 0o600)
			if err != nil {
				t.Fatal(err)
			}
			output := openFeedOutput(t.Context(), file)
			if _, err = file.WriteString(test.content); err == nil {
				err = output.writeLines([]byte(line))
			}
			if actual, _ := os.ReadFile(path); err != nil || string(actual) != test.expected {
				t.Errorf("after %.60q the file has %.200q and the error is %v, expected %q", test.content, actual, err, test.expected)
			}
			output.close()
			_ = file.Close()
		}
	}
}

func TestFeedOutputWritesUnderItsCallersLocks(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "changes"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	lockErr := errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_EX), unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	output := openFeedOutput(t.Context(), file)
	defer output.close()
	err = errors.Join(lockErr, output.writeLines([]byte("1\n")), output.writeLines([]byte("2\n")))
	if actual, _ := os.ReadFile(file.Name()); err != nil || string(actual) != "1\n2\n" {
		t.Errorf("the file has %q and the error is %v, expected both lines", actual, err)
	}
}

// writeCutBatch appends lines as a run that is killed after size bytes of them.
func writeCutBatch(t *testing.T, file *os.File, lines string, size int) {
	err := runRecordedBatch(file, []byte(lines), true, func() error {
		_, err := file.WriteString(lines[:size])
		return errors.Join(err, unix.EINTR)
	})
	if _, attributeErr := unix.Fgetxattr(int(file.Fd()), batchAttribute, nil); errors.Is(attributeErr, unix.ENOTSUP) {
		t.Skip("the file system has no extended attributes")
	} else if !errors.Is(err, unix.EINTR) {
		t.Fatal(err)
	}
}

func TestFeedOutputRemovesOnlyTheUnfinishedBatchOfAKilledRun(t *testing.T) {
	const earlier, first = `{"key":"m/1/a","value":"1","sequence":1}` + "\n", `{"key":"m/2/a","value":"2","sequence":2}` + "\n"
	const batch, other = first + `{"key":"m/2/b","value":"2","sequence":3}` + "\n", `{"key":"x"}` + "\n"
	for _, test := range []struct {
		size                   int
		appended, expectedRest string
	}{{0, "", ""}, {10, "", ""}, {len(first), "", ""}, {len(first) + 10, "", ""}, {len(batch), "", batch}, {len(first), other, first + other}, {0, earlier, earlier}} {
		file, err := os.Create(filepath.Join(t.TempDir(), "changes"))
		testcheck.RequireNoError(t, err)
		output := openFeedOutput(t.Context(), file)
		testcheck.RequireNoError(t, output.writeLines([]byte(earlier)))
		writeCutBatch(t, file, batch, test.size)
		_, err = file.WriteString(test.appended)
		testcheck.RequireNoError(t, err, output.writeLines([]byte(batch)))
		if actual, _ := os.ReadFile(file.Name()); string(actual) != earlier+test.expectedRest+strings.Replace(batch, "}\n", continuedSuffix, 1) {
			t.Errorf("%+v: the file has %q", test, actual)
		}
		output.close()
		_ = file.Close()
	}
}

// appendBatch runs `feed read` with one batch on a file that has content and no extended attribute. It returns the new content.
func appendBatch(t *testing.T, content, batch string) string {
	path := filepath.Join(t.TempDir(), "changes")
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	testcheck.RequireNoError(t, err)
	defer file.Close()
	output := openFeedOutput(t.Context(), file)
	defer output.close()
	testcheck.RequireNoError(t, output.writeLines([]byte(batch)))
	actual, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	return string(actual)
}

func formatChangeLines(firstSequence, count, valueSize int) (lines string) {
	for index := range count {
		lines += fmt.Sprintf(`{"key":"m/2/%d","value":"%s","sequence":%d}`+"\n", index, strings.Repeat("v", valueSize), firstSequence+index)
	}
	return lines
}

func TestUnrecordedBatchIsRemovedAfterACutAtAnySector(t *testing.T) {
	batch := formatChangeLines(100, 25, 1)
	// The earlier lines put each byte of a line before the end of a sector.
	for valueSize := range 50 {
		earlier := appendBatch(t, "", formatChangeLines(1, 2, 1)+formatChangeLines(3, 1, valueSize))
		expected := appendBatch(t, earlier, batch)
		if actual := strings.ReplaceAll(expected[len(earlier):], " ", ""); actual != batch {
			t.Fatalf("the lines are %q without spaces, expected %q", actual, batch)
		}
		for size := sectorSize; size < len(expected)-1; size += sectorSize {
			if lastLine := expected[strings.LastIndexByte(expected[:size], '\n')+1 : size]; lastLine == "" || json.Valid([]byte(lastLine)) {
				t.Errorf("a cut after %d bytes leaves %q, expected a partial line that `batch write --atomic` refuses", size, lastLine)
			} else if actual := appendBatch(t, expected[:size], batch); actual != expected {
				t.Errorf("after a cut at %d bytes the file has %q, expected %q", size, actual, expected)
			}
		}
	}
}

func TestZeroBytesOfPowerLossAreRemovedWithTheirBatch(t *testing.T) {
	batch, earlier := formatChangeLines(3, 2, 1), appendBatch(t, "", formatChangeLines(1, 2, 1))
	expected := appendBatch(t, earlier, batch)
	filtered := earlier[:strings.IndexByte(earlier, '\n')+1]
	if actual := appendBatch(t, filtered+"\x00\x00", batch); actual != appendBatch(t, filtered, batch) {
		t.Errorf("after %q and zero bytes the file has %q, expected that line and the batch", filtered, actual)
	}
	for size := len(earlier); size < len(expected); size++ {
		// Neither a write nor a sector ends after a line inside a batch.
		if size > len(earlier) && expected[size-1] == '\n' {
			continue
		}
		if actual := appendBatch(t, expected[:size]+strings.Repeat("\x00", 100), batch); actual != expected {
			t.Errorf("after %q and zero bytes the file has %q, expected %q", expected[:size], actual, expected)
		}
	}
}

func TestRemovalOfABatchKeepsAllEarlierLines(t *testing.T) {
	batch, whole := formatChangeLines(3, 2, 1), appendBatch(t, "", formatChangeLines(1, 2, 1))
	filtered := whole[:strings.IndexByte(whole, '\n')+1]
	// The second is from release 0.4, and the last two are other text.
	for _, earlier := range []string{whole, formatChangeLines(1, 2, 1), filtered, strings.TrimSpace(filtered), "text { }\n", `{"key":"x" }` + "\n"} {
		// The first line puts each byte of the batch at the end of a sector.
		for length := 0; length <= len(batch)+len(continuedSuffix); length++ {
			earlier := strings.Repeat("x", sectorSize-1-len(earlier)-length) + "\n" + earlier
			expected := appendBatch(t, earlier, batch)
			if !strings.HasPrefix(expected, earlier) {
				t.Errorf("the file has %q, expected it to start with %q", expected, earlier)
			} else if len(expected)-1 <= sectorSize {
				continue
			}
			if actual := appendBatch(t, expected[:sectorSize], batch); actual != expected {
				t.Errorf("after %q the file has %q, expected %q", expected[:sectorSize], actual, expected)
			}
		}
	}
}

func TestEditOfCutFileRemovesNoEarlierBatch(t *testing.T) {
	batch, earlier := formatChangeLines(100, 25, 1), appendBatch(t, "", formatChangeLines(1, 3, 1))
	lines := strings.SplitAfter(appendBatch(t, earlier, batch)[:sectorSize], "\n")
	kept := lines[0] + lines[1]
	if actual := appendBatch(t, kept+strings.Join(lines[3:], ""), batch); !strings.HasPrefix(actual, kept) {
		t.Errorf("the file has %q, expected it to start with %q", actual, kept)
	}
}
