package test

import (
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devcluster"
	"github.com/curlew-grid/tierkv/internal/ownership"
)

// copyNodes copies the directories of stopped nodes. It returns the arguments that start the copies as one cluster.
func (c *testCluster) copyNodes() (commands [][]string) {
	var addresses []string
	for range c.Nodes {
		addresses = append(addresses, reserveAddress(c.t))
	}
	for index, node := range c.Nodes {
		directory, arguments := makeTestDirectory(c.t), slices.Clone(node.Command[1:])
		requireNoError(c.t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
		for flag, value := range map[string]string{
			"--data-dir": directory, "--address": addresses[index], "--join": strings.Join(addresses, ","),
			"--resp-address": "off", "--http-address": "off",
		} {
			arguments[slices.Index(arguments, flag)+1] = value
		}
		commands = append(commands, arguments)
	}
	return commands
}

// startCopies returns a function that waits until every copy has stopped with expectedText in its explanation.
func startCopies(t *testing.T, commands [][]string, expectedText string) (waitForExits func()) {
	var group sync.WaitGroup
	for _, arguments := range commands {
		group.Go(func() {
			result := runProgram(t, nil, arguments...)
			_, explanation, _ := strings.Cut(result.errorOutput, ownership.ErrCopy.Error())
			if result.exitCode <= 0 || !strings.Contains(explanation, expectedText) {
				t.Errorf("a copy ended with code %d and %q, expected %q", result.exitCode, result.errorOutput, expectedText)
			}
		})
	}
	t.Cleanup(group.Wait)
	return group.Wait
}

func TestCopiesOfClusterStopAndLeaveOriginalIntact(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	model := newKeyModel(c)
	model.putKeys(1, "before the copy")
	c.runCommand("range", "tier", "--evict")
	c.killNodes(c.Nodes...)
	nearCopies, earlyCopies := c.copyNodes(), c.copyNodes()

	// These start while no original answers, so only the token in the bucket exposes them.
	waitForEarlyCopies := startCopies(t, earlyCopies, "/owner")
	for _, arguments := range earlyCopies {
		address := arguments[slices.Index(arguments, "--address")+1]
		waitUntil(t, func() error {
			connection, err := net.Dial("tcp", address)
			if err == nil {
				err = connection.Close()
			}
			return err
		})
		if c.tryCommand("delete-range", "--prefix", "key/", "--endpoints", address, "--timeout", "2s").exitCode == 0 {
			t.Error("a copy acknowledged a deletion before it owned the bucket")
		}
	}
	c.restartNodes(c.Nodes...)
	model.putKeys(2, "after the copy")
	// This one advertises its original's address, so only its directory differs.
	nearCopies[0] = append(nearCopies[0], "--address", c.Nodes[0].Address, "--listen-address", reserveAddress(t))
	startCopies(t, nearCopies, "is running at")()
	waitForEarlyCopies()

	c.killNodes(c.Nodes...)
	moved := c.Nodes[0]
	requireNoError(t, os.Rename(moved.DataDirectory, moved.DataDirectory+"-moved"))
	moved.Command = append(moved.Command, "--data-dir", moved.DataDirectory+"-moved")
	c.restartNodes(c.Nodes...)
	model.checkKeys()
	c.runCommand("verify")
	if slices.ContainsFunc(c.Nodes, func(node *devcluster.Node) bool { return int(node.ID) > len(c.Nodes) }) {
		t.Error("an original node has rejoined with a new ID")
	}
}
