package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestInitIsRefusedWhileJoinAddressIsSilent(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	c.killNodes(c.Nodes...)
	wiped, directory := c.Nodes[0], t.TempDir()
	command := slices.Concat(wiped.Command, []string{"--data-dir", filepath.Join(directory, "data")})
	process := startProcess(t, filepath.Join(directory, "node.log"), command...)
	_, err := c.GetNodeStatus(wiped, getDeadline())
	requireNoError(t, err)
	result := c.tryCommand("init", "--timeout", "6s")
	if result.exitCode != 3 || !strings.Contains(result.errorOutput, "must confirm") {
		t.Errorf("init gave %+v, expected exit code 3 and the address that does not answer", result)
	}
	requireNoError(t, stopProcess(process))
}
