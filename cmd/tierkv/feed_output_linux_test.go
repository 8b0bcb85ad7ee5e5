package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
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
			output := openFeedOutput(file, file)
			if _, err = file.WriteString(test.content); err == nil {
				err = output.writeLines(t.Context(), []byte(line))
			}
			if actual, _ := os.ReadFile(path); err != nil || string(actual) != test.expected {
				t.Errorf("after %.60q the file has %.200q and the error is %v, expected %q", test.content, actual, err, test.expected)
			}
			output.close()
			_ = file.Close()
		}
	}
}
