package objstore_test

import (
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestFailureLogWritesOneRecordForEachChange(t *testing.T) {
	var output strings.Builder
	client := objstore.NewClient(nil, sched.NewSimulation(1).NewProcess("node"), nil, objstore.ClientOptions{})
	failureLog := objstore.FailureLog{Client: client, Logger: slog.New(slog.NewTextHandler(&output, nil))}
	for _, err := range []error{nil, errors.New("refused"), errors.New("denied"), nil, nil} {
		client.SetProbeFailure(err)
		failureLog.LogChange()
	}
	if !regexp.MustCompile(`^.*WARN.*error=refused\n.*INFO.*\n$`).MatchString(output.String()) {
		t.Errorf("the log is %q, expected the first error and the end of the failure", output.String())
	}
}
