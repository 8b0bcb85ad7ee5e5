package main

import (
	"errors"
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
		if actual, _ := os.ReadFile(file.Name()); string(actual) != earlier+test.expectedRest+batch {
			t.Errorf("%+v: the file has %q", test, actual)
		}
		output.close()
		_ = file.Close()
	}
}

// The file has no record of its last batch, as after a power loss.
func TestKnownIssueUnrecordedBatchDividesWrite(t *testing.T) {
	const first = `{"key":"m/2/a","value":"2","sequence":2}` + "\n"
	const batch = first + `{"key":"m/2/b","value":"2","sequence":3}` + "\n"
	file, err := os.Create(filepath.Join(t.TempDir(), "changes"))
	testcheck.RequireNoError(t, err)
	defer file.Close()
	output := openFeedOutput(t.Context(), file)
	defer output.close()
	_, err = file.WriteString(batch[:len(first)+10])
	testcheck.RequireNoError(t, err, output.writeLines([]byte(batch)))
	actual, err := os.ReadFile(file.Name())
	testcheck.RequireNoError(t, err)
	testcheck.ExpectFailure(t, string(actual) == first+batch, "the file keeps a part of the write")
}
