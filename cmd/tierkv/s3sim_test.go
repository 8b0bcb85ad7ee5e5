package main

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestS3simCommands(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	output, outputWriter := io.Pipe()
	exitCode := make(chan int)
	go func() {
		code := runCommandLine(ctx, []string{"s3sim", "serve", "--data-dir", t.TempDir(), "--address", "127.0.0.1:0"}, nil, outputWriter, outputWriter)
		outputWriter.Close()
		exitCode <- code
	}()
	defer func() {
		stop()
		if code := <-exitCode; code != exitSuccess {
			t.Errorf("serve exited with %d, expected 0", code)
		}
	}()
	line, err := bufio.NewReader(output).ReadString('\n')
	_, endpoint, isServing := strings.Cut(strings.TrimSpace(line), "serving bucket tierkv at ")
	if !isServing {
		t.Fatalf("serve printed %q with error %v", line, err)
	}
	for _, step := range []struct {
		arguments, expectedText      string
		expectedCode, expectedStatus int
	}{
		{"fault --error-rate 1", "", exitSuccess, http.StatusInternalServerError},
		{"fault --latency-p99 1s", "needs a positive latency p50", exitUsage, http.StatusInternalServerError},
		{"fault", "", exitSuccess, http.StatusNotFound},
		{"stats", `{"put":0,"get":3,"head":0,"list":0,"delete":0,"objects":0,"bytes":0}`, exitSuccess, http.StatusNotFound},
	} {
		var text strings.Builder
		code := runCommandLine(ctx, strings.Fields("s3sim "+step.arguments+" --endpoint "+endpoint), nil, &text, &text)
		response, err := http.Get(endpoint + "/tierkv/object")
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if code != step.expectedCode || !strings.Contains(text.String(), step.expectedText) || response.StatusCode != step.expectedStatus {
			t.Errorf("%s: exit code %d, output %q, then status %d; expected %+v", step.arguments, code, text.String(), response.StatusCode, step)
		}
	}
}
