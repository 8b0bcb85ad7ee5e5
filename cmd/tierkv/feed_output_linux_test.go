package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
