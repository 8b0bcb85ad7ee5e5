package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// The input is what a killed `feed read` leaves: a pipe that ends without its lock, after the first line of a write.
func TestKnownIssueKilledFeedReadDividesAtomicWrite(t *testing.T) {
	c := startGroupCluster(t)
	command := exec.CommandContext(newOperationContext(t), getProgram(t), "batch", "write", "--atomic", "--endpoints", c.Nodes[0].Address)
	command.Stdin = strings.NewReader(`{"key":"m/1/a","value":"1","sequence":1}` + "\n")
	output, err := command.CombinedOutput()
	t.Logf("batch write printed %q, and its error is %v", output, err)
	testcheck.ExpectFailure(t, c.runCommand("scan") != "", "the last lines of a killed `feed read` are applied")
}
