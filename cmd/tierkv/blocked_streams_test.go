package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestTimeoutAndSignalEndWaitForErrorOutputOrFIFO(t *testing.T) {
	startModelCluster(t)
	requireExitCode(t, t.Context(), "put a 1", "", exitSuccess)
	for _, commandLine := range []string{"scan", "batch write --file FIFO", "get a --output FIFO"} {
		for _, cause := range []string{"timeout", "signal"} {
			t.Run(commandLine+"/"+cause, func(t *testing.T) {
				t.Parallel()
				path := filepath.Join(t.TempDir(), "fifo")
				if err := syscall.Mkfifo(path, 0o600); err != nil {
					t.Fatal(err)
				}
				defer func() {
					// This ends the abandoned open of either end.
					if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
						_ = file.Close()
					}
				}()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				arguments := strings.Fields(commandLine)
				if lastIndex := len(arguments) - 1; arguments[lastIndex] == "FIFO" {
					arguments[lastIndex] = path
				}
				if cause == "timeout" {
					arguments = append(arguments, "--timeout=200ms")
				} else {
					time.AfterFunc(200*time.Millisecond, cancel)
				}
				outputReader, output := io.Pipe()
				defer outputReader.Close()
				exitCodes := make(chan int, 1)
				go func() { exitCodes <- runCommandLine(ctx, arguments, nil, output, output) }()
				select {
				case exitCode := <-exitCodes:
					if exitCode != exitUnavailable {
						t.Errorf("%q exited with %d, expected %d", arguments, exitCode, exitUnavailable)
					}
				case <-time.After(20 * time.Second):
					t.Errorf("%q still runs", arguments)
				}
			})
		}
	}
}
