package main

import (
	"io"
	"net"
	"strings"
	"testing"
)

// The node fails because its address is in use. A regression blocks this test until the timeout of go test.
func TestFailedNodeExitsWhileErrorOutputIsBlocked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	reader, writer := io.Pipe()
	defer reader.Close()
	arguments := []string{
		"node", "--data-dir", t.TempDir(), "--address", listener.Addr().String(), "--log-level", "error",
		"--s3-endpoint", "http://" + listener.Addr().String(), "--s3-bucket", "bucket", "--s3-access-key", "test", "--s3-secret-key", "test",
	}
	if code := runCommandLine(t.Context(), arguments, nil, io.Discard, writer); code == exitSuccess || code == exitUsage {
		t.Errorf("the exit code is %d, expected that of a failure", code)
	}
	buffer := make([]byte, 4096)
	length, _ := reader.Read(buffer)
	if message := string(buffer[:length]); !strings.HasPrefix(message, "tierkv: --address") {
		t.Errorf("the queued message is %q, expected the error of --address", message)
	}
}
