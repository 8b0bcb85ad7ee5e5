package devcluster

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/settings"
)

func newShellProcess(t *testing.T, script string) (*Process, <-chan error) {
	exits := make(chan error, 1)
	p := &Process{
		Name:    "shell",
		Command: []string{"sh", "-c", script},
		LogPath: filepath.Join(t.TempDir(), "shell.log"),
		onExit:  func(err error) { exits <- err },
	}
	t.Cleanup(p.Kill)
	return p, exits
}

func TestProcessRestartsAfterKillAndStop(t *testing.T) {
	p, exits := newShellProcess(t, "exec sleep 600")
	for _, end := range []func(){p.Kill, p.Stop} {
		if err := errors.Join(p.Start(), p.Pause()); err != nil {
			t.Fatal(err)
		}
		if p.Start() == nil {
			t.Error("Start succeeded on a running process")
		}
		if end(); p.IsRunning() || p.Pause() == nil {
			t.Error("the process still runs after it was ended")
		}
	}
	if len(exits) > 0 {
		t.Errorf("a requested exit was reported: %v", <-exits)
	}
}

func TestProcessReportsItsOwnExit(t *testing.T) {
	t.Setenv("TIERKV_S3_BUCKET", "production")
	p, exits := newShellProcess(t, `echo "bucket=$TIERKV_S3_BUCKET"; exit 7`)
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	if err := <-exits; !strings.Contains(err.Error(), "exit status 7") {
		t.Errorf("exit is %q, expected status 7", err)
	}
	if tail := p.GetLogTail(); tail != "bucket=" {
		t.Errorf("log is %q, expected the child to inherit no TIERKV_ variable", tail)
	}
}

func TestStartRefusesAPortInUse(t *testing.T) {
	basePort, reservation, err := ReserveBasePort()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	_, respAddress, _ := portBlock(basePort).getNodeAddresses(2)
	listener, err := net.Listen("tcp", respAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, err = Start(t.Context(), Options{Program: "false", DataDirectory: t.TempDir(), NodeCount: 3, BasePort: basePort})
	if err == nil || !strings.Contains(err.Error(), respAddress) {
		t.Fatalf("Start returned %v, expected an error that names %s", err, respAddress)
	}
}

func TestStartFailsWhenAProcessExits(t *testing.T) {
	dataDirectory := t.TempDir()
	stalePath := filepath.Join(dataDirectory, DescriptionFileName)
	if err := os.WriteFile(stalePath, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Start(t.Context(), Options{Program: "false", DataDirectory: dataDirectory, NodeCount: 3})
	if err == nil || !strings.Contains(err.Error(), "s3sim ended") {
		t.Errorf("Start returned %v, expected the exit of s3sim", err)
	}
	if _, err := os.Stat(stalePath); err == nil {
		t.Errorf("%s of an earlier run remains", DescriptionFileName)
	}
}

func TestStartRefusesInvalidOptions(t *testing.T) {
	for _, options := range []Options{
		{NodeCount: 0},
		{NodeCount: MaxNodeCount + 1},
		{NodeCount: 3, BasePort: 65500},
		{NodeCount: 3, Settings: []settings.Assignment{{Name: "replicas", Value: "5"}}},
		{NodeCount: 3, Settings: []settings.Assignment{{Name: "unknown", Value: "1"}}},
	} {
		options.Program, options.DataDirectory = "false", t.TempDir()
		if _, err := Start(t.Context(), options); !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("Start(%+v) returned %v, expected %v", options, err, ErrInvalidOptions)
		}
	}
}
