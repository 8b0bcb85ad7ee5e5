package test

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// copyNodes copies the directories of stopped nodes. It returns the arguments that start the copies as one cluster.
func (c *testCluster) copyNodes() (commands [][]string) {
	for _, node := range c.Nodes {
		commands = append(commands, node.Command[1:])
	}
	return c.copyDirectories(commands)
}

func getFlagValue(arguments []string, flag string) string {
	return arguments[slices.Index(arguments, flag)+1]
}

// copyDirectories is copyNodes for the nodes that the arguments in sources start.
func (c *testCluster) copyDirectories(sources [][]string) (commands [][]string) {
	var addresses []string
	for range sources {
		addresses = append(addresses, reserveAddress(c.t))
	}
	for index, source := range sources {
		directory, arguments := makeTestDirectory(c.t), slices.Clone(source)
		requireNoError(c.t, os.CopyFS(directory, os.DirFS(getFlagValue(source, "--data-dir"))))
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

// deleteKeysInCopies lets the copies take over a copy of the bucket, deletes all keys in them, and kills them.
func (c *testCluster) deleteKeysInCopies(commands [][]string) {
	bucketDirectory, bucketAddress := makeTestDirectory(c.t), reserveAddress(c.t)
	requireNoError(c.t, os.CopyFS(bucketDirectory, os.DirFS(c.ObjectStore.DataDirectory)))
	programs := [][]string{{"s3sim", "serve", "--data-dir", bucketDirectory, "--address", bucketAddress}}
	for _, arguments := range commands {
		programs = append(programs, slices.Concat(arguments, []string{"--s3-endpoint", "http://" + bucketAddress}))
	}
	for _, arguments := range programs {
		process := exec.Command(getProgram(c.t), arguments...)
		process.Env = devcluster.GetChildEnvironment()
		requireNoError(c.t, process.Start())
		defer func() {
			_ = process.Process.Kill()
			_ = process.Wait()
		}()
	}
	endpoints := getFlagValue(commands[0], "--join")
	c.runCommand("node", "wait-ready", "--endpoints", endpoints, "--timeout", operationTimeout.String())
	c.runCommand("delete-range", "--prefix", "key/", "--endpoints", endpoints, "--timeout", operationTimeout.String())
}

// startCopies returns a function that waits until every copy has stopped with expectedText in its explanation.
// isEquivalent, unless it is nil, may accept another explanation.
func startCopies(t *testing.T, commands [][]string, expectedText string, isEquivalent func(explanation string) bool) (waitForExits func()) {
	var group sync.WaitGroup
	for _, arguments := range commands {
		group.Go(func() {
			result := runProgram(t, nil, arguments...)
			_, explanation, _ := strings.Cut(result.errorOutput, ownership.ErrCopy.Error())
			if result.exitCode <= 0 || !strings.Contains(explanation, expectedText) && (isEquivalent == nil || !isEquivalent(explanation)) {
				t.Errorf("a copy ended with code %d and %q, expected %q", result.exitCode, result.errorOutput, expectedText)
			}
		})
	}
	t.Cleanup(group.Wait)
	return group.Wait
}

var claimPattern, announcementPattern = regexp.MustCompile(`/claim-\d+-\d+-(\d+)`), regexp.MustCompile(`/takeover-(\d+)`)

// findTokenSequence returns the number in the first group of pattern, or 0 if text has no match.
func findTokenSequence(pattern *regexp.Regexp, text string) (sequence uint64) {
	if match := pattern.FindStringSubmatch(text); match != nil {
		sequence, _ = strconv.ParseUint(match[1], 10, 64)
	}
	return sequence
}

func TestCopiesOfClusterStopAndLeaveOriginalIntact(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	model := newKeyModel(c)
	model.putKeys(1, "before the copy")
	c.runCommand("range", "tier", "--evict")
	c.killNodes(c.Nodes...)
	nearCopies, divergentCopies := c.copyNodes(), c.copyNodes()
	c.deleteKeysInCopies(divergentCopies)
	earlyCopies := c.copyDirectories(divergentCopies)

	// These start while no original answers, so only the token in the bucket exposes them.
	// Once the originals have replaced the announced token, they store claims on the new one, which a copy may read first.
	var announcedSequence atomic.Uint64
	waitForEarlyCopies := startCopies(t, earlyCopies, "/owner", func(explanation string) bool {
		return announcedSequence.Load() > 0 && findTokenSequence(claimPattern, explanation) > announcedSequence.Load()
	})
	for _, arguments := range earlyCopies {
		address := getFlagValue(arguments, "--address")
		waitUntil(t, func() error {
			connection, err := net.Dial("tcp", address)
			if err == nil {
				err = connection.Close()
			}
			return err
		})
		// A copy that executed deletions would give 4 to every command. One that refuses them does so only if an attempt
		// happens to be in flight at the timeout.
		result := commandResult{exitCode: 4}
		for commandCount := 0; result.exitCode == 4 && commandCount < 3; commandCount++ {
			result = c.tryCommand("delete-range", "--prefix", "key/", "--endpoints", address, "--timeout", "2s")
		}
		if result.exitCode != 3 {
			t.Errorf("a deletion before the takeover ended with code %d and %q, expected 3", result.exitCode, result.errorOutput)
		}
	}
	// After the announcement, the originals store no claims, which would stop the copies before the token does.
	waitUntil(t, func() error {
		objects, _, err := c.openBucket().List("", "", getDeadline())
		for _, object := range objects {
			announcedSequence.Store(max(announcedSequence.Load(), findTokenSequence(announcementPattern, object.Name)))
		}
		if err == nil && announcedSequence.Load() == 0 {
			err = errors.New("the copies have not announced their takeover")
		}
		return err
	})
	listEarlierClaims := func() (names []string) {
		objects, _, err := c.openBucket().List("nodes/", "", getDeadline())
		requireNoError(t, err)
		for _, object := range objects {
			if sequence := findTokenSequence(claimPattern, object.Name); sequence > 0 && sequence <= announcedSequence.Load() {
				names = append(names, object.Name)
			}
		}
		return names
	}
	earlierClaims := listEarlierClaims()
	c.restartNodes(c.Nodes...)
	model.putKeys(2, "after the copy")
	for _, name := range listEarlierClaims() {
		if !slices.Contains(earlierClaims, name) {
			t.Errorf("the originals have stored %q after the takeover of token %d was announced", name, announcedSequence.Load())
		}
	}
	// This one advertises its original's address, so only its directory differs.
	nearCopies[0] = append(nearCopies[0], "--address", c.Nodes[0].Address, "--listen-address", reserveAddress(t))
	startCopies(t, nearCopies, "is running at", nil)()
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
