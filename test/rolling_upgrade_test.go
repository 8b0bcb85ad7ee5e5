package test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
)

var (
	previousRelease  = flag.String("previous-release", "", "directory with the programs of the previous release, which `make test-upgrade` builds")
	upgradeNodeCount = flag.Int("upgrade-nodes", 3, "number of nodes in TestRollingUpgrade")
	// formatErrorPattern matches the log lines of a node that has met a format of another release.
	formatErrorPattern = regexp.MustCompile(`.*(format version|unknown to this release|corrupt data|diverge).*`)
)

// mixedCluster is a cluster that the previous release has created, and whose nodes and commands may be of either release.
type mixedCluster struct {
	*testCluster
	oldProgram, newProgram string
	backupURL              string
	// roundCount counts the calls of runOperatorCommands.
	roundCount int
}

func startMixedCluster(t *testing.T, options clusterOptions) *mixedCluster {
	if *previousRelease == "" {
		t.Skip("needs -previous-release; run `make test-upgrade`")
	}
	c := &mixedCluster{oldProgram: filepath.Join(*previousRelease, "tierkv"), newProgram: getProgram(t), backupURL: "file://" + t.TempDir()}
	options.program, options.clusterVersion = c.oldProgram, cmp.Or(options.clusterVersion, version.PreviousCluster)
	options.settings, options.nodeArguments = []string{"upload_age=1s", "hot_retention=2s"}, []string{"--shutdown-delay", "200ms"}
	c.testCluster = startCluster(t, options)
	return c
}

// selectCommands returns the cluster with the commands of program.
func (c *mixedCluster) selectCommands(program string) *testCluster {
	selected := *c.testCluster
	selected.program = program
	return &selected
}

// restartOnProgram starts a node that is down, which must keep its identity.
func (c *mixedCluster) restartOnProgram(node *devcluster.Node, program string) {
	node.Command[0] = program
	requireNoError(c.t, node.Start())
	c.selectCommands(program).runCommand("node", "wait-ready", "--timeout", operationTimeout.String())
	if status, err := c.GetNodeStatus(node, getDeadline()); err != nil || status.NodeID != node.ID {
		c.t.Fatalf("%s has ID %d (error %v), expected %d: %s did not open its data directory", node.Name, status.NodeID, err, node.ID, program)
	}
}

// rollNodes restarts nodes one at a time on program. Halfway, the commands of both releases run.
func (c *mixedCluster) rollNodes(nodes []*devcluster.Node, program string, stop func(*devcluster.Process)) {
	for index, node := range nodes {
		stop(node.Process)
		c.restartOnProgram(node, program)
		if index == len(nodes)/2 {
			c.runOperatorCommands(c.oldProgram)
			c.runOperatorCommands(c.newProgram)
		}
	}
}

func (c *testCluster) requireValue(key, expected string) {
	c.t.Helper()
	if output := c.runCommand("get", key); output != expected+"\n" {
		c.t.Fatalf("get %s printed %q, expected %q", key, output, expected)
	}
}

func (c *testCluster) runDataCommands() {
	for _, line := range []string{"put data/1 a", "put data/2 b", "put data/3 c", "delete data/1", "delete-range --prefix data/2"} {
		c.runCommand(strings.Fields(line)...)
	}
	c.requireValue("data/3", "c")
	if output := c.runCommand("scan", "--prefix", "data/", "--json"); strings.Count(output, "\n") != 1 {
		c.t.Errorf("scan printed %q, expected one key", output)
	}
}

// writeImportFile returns the path of a file whose one row has key and the value "imported".
func (c *mixedCluster) writeImportFile(key string) string {
	path := filepath.Join(c.t.TempDir(), "rows.jsonl")
	requireNoError(c.t, os.WriteFile(path, fmt.Appendf(nil, `{"key":%q,"value":"imported"}`+"\n", key), 0o600))
	return path
}

// useFeatures uses atomic writes, feeds, snapshots, export and import. It also reads the feed and the snapshot of the
// previous call, which another release may have created.
func (c *mixedCluster) useFeatures(commands *testCluster) {
	name, previousName := fmt.Sprint("round", c.roundCount), fmt.Sprint("round", c.roundCount-1)
	commands.runCommand("key-group", "set", "--prefix", "group/", "--components", "2")
	commands.runCommand("feed", "create", name, "--prefix", "group/")
	if c.roundCount == 1 {
		commands.runCommand("put", "group/1/state", "0")
	}
	commands.runCommand("snapshot", "create", name, "--ttl", "1h", "--prefix", "group/")
	value := fmt.Sprint(c.roundCount % 10)
	path := filepath.Join(c.t.TempDir(), "writes.jsonl")
	requireNoError(c.t, os.WriteFile(path, fmt.Appendf(nil, `{"key":"group/1/state","value":%q}`+"\n"+`{"key":"group/1/%s","value":"1","if_absent":true}`+"\n", value, name), 0o600))
	commands.runCommand("batch", "write", "--atomic", "--file", path)
	commands.requireValue("group/1/state", value)
	if c.roundCount > 1 {
		if output := commands.runCommand("feed", "read", previousName, "--cursor-file", path+".cursor", "--json"); strings.Count(output, "\n") < 4 {
			c.t.Errorf("feed %s has the changes %q, expected those of two atomic writes", previousName, output)
		}
		if output, expected := commands.runCommand("get", "--snapshot", previousName, "group/1/state"), fmt.Sprintln((c.roundCount-2)%10); output != expected {
			c.t.Errorf("snapshot %s has the value %q, expected %q", previousName, output, expected)
		}
		commands.runCommand("export", "--snapshot", previousName, "--format", "csv", "--to", "file://"+c.t.TempDir())
		commands.runCommand("feed", "delete", previousName)
		commands.runCommand("snapshot", "delete", previousName)
	}
	prefix := "import/" + name + "/"
	commands.runCommand("import", "run", "--prefix", prefix, "--format", "jsonl", "--allow-deleted-keys", c.writeImportFile(prefix+"1"))
	commands.requireValue(prefix+"1", "imported")
}

// runOperatorCommands also reads the recovery point and the backup of the previous call, which another release may have written.
func (c *mixedCluster) runOperatorCommands(program string) {
	commands := c.selectCommands(program)
	if c.roundCount > 0 {
		commands.runCommand("put", "round", "overwritten")
		points := decodeJSON[[]struct{ ID uint64 }](c.t, commands.runCommand("recover", "list", "--json"))
		commands.runCommand("recover", "span", "--prefix", "round", "--point", fmt.Sprint(points[len(points)-1].ID))
		commands.requireValue("round", fmt.Sprint(c.roundCount))
		commands.runCommand("backup", "verify", "--to", c.backupURL)
	}
	c.roundCount++
	commands.runDataCommands()
	c.useFeatures(commands)
	for line := range strings.Lines(fmt.Sprintf(`put round %[1]d
		put expiring/%[1]d value
		retention set --prefix expiring/ 1s
		range split %[2]s/
		range tier --evict
		range compact
		range merge %[2]s/
		range list
		config set gc_grace %[1]dh
		retention set --prefix data/ %[1]d00d
		retention list
		user create user%[1]d
		user grant user%[1]d read --prefix data/
		token create user%[1]d
		node drain 1
		node undrain 1
		node list
		explain round
		status
		version --nodes
		gc run
		backup create --to %[3]s
		backup list --to %[3]s
		verify`, c.roundCount, getLoadKey(c.roundCount), c.backupURL)) {
		if result := commands.tryCommand(strings.Fields(line)...); result.exitCode != 0 {
			c.t.Fatalf("in round %d, %s %s gave %+v", c.roundCount, program, strings.TrimSpace(line), result)
		}
	}
}

// startPreviousClient runs the Go client of the previous release until the returned function is called.
func (c *mixedCluster) startPreviousClient() (stopAndCheck func()) {
	log := &devcluster.Process{Name: "the previous release's client", LogPath: filepath.Join(c.t.TempDir(), "client.log")}
	process := startProcess(c.t, log.LogPath, append([]string{filepath.Join(*previousRelease, "previous_client")}, c.GetEndpoints()...)...)
	waitUntil(c.t, func() error { return checkLogLine(&devcluster.Node{Process: log}, "completed the first round") })
	return func() {
		if err := stopProcess(process); err != nil {
			c.t.Errorf("%s failed: %v\n%s", log.Name, err, log.GetLogTail())
		}
	}
}

func (c *mixedCluster) requireNoFormatErrors() {
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		if requireNoError(c.t, err); formatErrorPattern.Match(log) {
			c.t.Errorf("%s logged %s", node.Name, formatErrorPattern.Find(log))
		}
	}
}

func (c *mixedCluster) getUpgradeStatus() upgrade.Status {
	return decodeJSON[upgrade.Status](c.t, c.selectCommands(c.newProgram).runCommand("upgrade", "status", "--json"))
}

// findLongestCall returns the duration of the slowest call that began at or after startTime.
func (h *history) findLongestCall(startTime int64) (longest time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, operations := range h.operations {
		for _, operation := range operations {
			if operation.Call >= startTime {
				longest = max(longest, time.Duration(operation.Return-operation.Call))
			}
		}
	}
	return longest
}

func TestRollingUpgrade(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{nodeCount: *upgradeNodeCount})
	c.splitLoadKeys(16)
	load, stopThinClients, stopPreviousClient := c.startLoad(loadOptions{}), c.startThinClients(), c.startPreviousClient()
	for _, program := range []string{c.newProgram, c.oldProgram, c.newProgram} {
		startTime := load.getTime()
		c.rollNodes(c.Nodes, program, (*devcluster.Process).Stop)
		c.runOperatorCommands(c.oldProgram)
		if status := c.getUpgradeStatus(); !status.CanRollBack || status.CanFinalize != (program == c.newProgram) {
			t.Fatalf("with all nodes on %s, the status is %+v", program, status)
		}
		t.Logf("the longest call took %v while the nodes moved to %s", load.findLongestCall(startTime), program)
	}
	startTime := load.getTime()
	c.selectCommands(c.newProgram).runCommand("upgrade", "finalize")
	c.runOperatorCommands(c.newProgram)
	c.runOperatorCommands(c.newProgram)
	t.Logf("the longest call took %v from the finalization on", load.findLongestCall(startTime))

	c.selectCommands(c.oldProgram).runDataCommands()
	c.startPreviousClient()()
	stopPreviousClient()
	stopThinClients()
	requireOnlyErrors(t, load.stopAndCheck())
	c.requireNoFormatErrors()
}

// Each release replays the other's WAL, installs its Raft snapshots, and loads its backups and recovery points.
func TestRollingUpgradeWritesPreviousFormats(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{hasTLS: true})
	c.splitLoadKeys(4)
	load := c.startLoad(loadOptions{})
	for _, programs := range [][2]string{{c.newProgram, c.oldProgram}, {c.oldProgram, c.newProgram}} {
		c.rollNodes(c.Nodes, programs[0], (*devcluster.Process).Kill)
		c.wipeNode(c.Nodes[2])
		c.Nodes[2].Command[0] = programs[1]
		c.restartNodes(c.Nodes[2])
		c.runCommand("node", "wait-ready", "--timeout", operationTimeout.String())
		if result := c.selectCommands(c.newProgram).tryCommand("upgrade", "finalize"); result.exitCode != 3 {
			t.Fatalf("upgrade finalize gave %+v with a node of the previous release, expected exit code 3", result)
		}
	}
	c.rollNodes(c.Nodes[:2], c.newProgram, (*devcluster.Process).Kill)
	requireOnlyErrors(t, load.stopAndCheck())
	c.runOperatorCommands(c.newProgram)

	for _, node := range c.Nodes {
		node.Command[0] = c.oldProgram
	}
	c.recoverAndRestore(func() { load.stopAndCheck() })
	c.requireNoFormatErrors()
}

// recoverAndRestore loads the newest recovery point and then the newest backup into a new cluster, and checks each.
func (c *mixedCluster) recoverAndRestore(checkContents func()) {
	c.runCommand("recover", "cluster", "--from", c.replaceAllDisks())
	c.client = c.connectClient(c.GetEndpoints()...)
	checkContents()
	c.replaceAllDisks()
	c.runCommand("restore", "--from", c.backupURL, "--with-settings", "--with-users")
	c.client = c.connectClient(c.GetEndpoints()...)
	checkContents()
}

func TestRollingUpgradeKeepsRecoveryCommandsOfPreviousRelease(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{isExitAllowed: true})
	c.rollNodes(c.Nodes, c.newProgram, (*devcluster.Process).Stop)
	addedID := fmt.Sprint(c.addNode().ID)
	c.runCommand("node", "decommission", addedID)
	c.Nodes[3].Stop()
	c.Nodes = c.Nodes[:3]

	c.runCommand("put", "hot", "value")
	c.runCommand("verify")
	c.killNodes(c.Nodes[1:]...)
	c.runCommand("recover", "range", "--all", "--accept-data-loss")
	for _, node := range c.Nodes[1:] {
		c.wipeNode(node)
	}
	c.restartNodes(c.Nodes[1:]...)
	c.runCommand("backup", "create", "--to", c.backupURL)
	c.runCommand("gc", "run")
	c.recoverAndRestore(func() { c.requireValue("hot", "value") })
	if status := c.getUpgradeStatus(); !status.CanRollBack {
		t.Errorf("the status is %+v after the previous release's init", status)
	}
}

func TestRollingUpgradeRefusesPreviousReleaseOnceFinalized(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{})
	c.rollNodes(c.Nodes, c.newProgram, (*devcluster.Process).Stop)
	commands, member := c.selectCommands(c.newProgram), c.Nodes[2]
	member.Stop()
	unmarkedCopy := t.TempDir()
	requireNoError(t, os.CopyFS(unmarkedCopy, os.DirFS(member.DataDirectory)))
	c.restartOnProgram(member, c.newProgram)
	commands.runCommand("upgrade", "finalize")
	if result := c.tryCommand("backup", "create", "--to", c.backupURL); result.exitCode != 2 || !strings.Contains(result.errorOutput, "finalized") {
		t.Errorf("the previous release's backup create gave %+v, expected a refusal", result)
	}

	member.Stop()
	result := runOtherProgram(t, c.oldProgram, nil, member.Command[1:]...)
	if result.exitCode != 3 || !strings.Contains(result.errorOutput, "and this release supports only version") {
		t.Errorf("the previous release gave %+v on a finalized data directory, expected both versions", result)
	}
	joinRefusal := fmt.Sprintf("the cluster protocol of the cluster has format version %d, and this release supports only version %d",
		version.Cluster, version.PreviousCluster)
	newcomer := &devcluster.Node{Process: &devcluster.Process{Name: "the new node", LogPath: filepath.Join(t.TempDir(), "node.log")}}
	process := startProcess(t, newcomer.LogPath, append(append([]string{c.oldProgram}, member.Command[1:]...), "--data-dir", t.TempDir())...)
	waitUntil(t, func() error { return checkLogLine(newcomer, joinRefusal) })
	requireNoError(t, stopProcess(process))

	c.restartOnProgram(member, c.newProgram)

	// A copy from before the finalization is a rolled-back disk, so the node retires and cannot join again.
	member.Stop()
	requireNoError(t, os.RemoveAll(member.DataDirectory))
	requireNoError(t, os.CopyFS(member.DataDirectory, os.DirFS(unmarkedCopy)))
	member.Command[0] = c.oldProgram
	requireNoError(t, member.Start())
	waitUntil(t, func() error { return checkLogLine(member, joinRefusal) })
	commands.runDataCommands()
}

// Finalization does not mark the directory of a replaced node, and no record contradicts it, so the previous release opens it.
func TestRollingUpgradeIsolatesReplacedNodeOfPreviousRelease(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{})
	commands, member := c.selectCommands(c.newProgram), c.Nodes[2]
	for _, node := range c.Nodes[:2] {
		node.Stop()
		c.restartOnProgram(node, c.newProgram)
	}
	commands.runCommand("put", "key", "before")
	member.Kill()
	unmarkedDirectory := member.DataDirectory + "-unmarked"
	requireNoError(t, os.Rename(member.DataDirectory, unmarkedDirectory))
	member.Command[0] = c.newProgram
	c.restartNodes(member)
	commands.runCommand("node", "wait-ready", "--timeout", operationTimeout.String())
	commands.runCommand("upgrade", "finalize")
	commands.runCommand("put", "key", "after")

	member.Kill()
	requireNoError(t, os.RemoveAll(member.DataDirectory))
	requireNoError(t, os.Rename(unmarkedDirectory, member.DataDirectory))
	member.Command[0] = c.oldProgram
	requireNoError(t, member.Start())
	waitUntil(t, func() error { return checkLogLine(member, "the cluster protocol of the sender has format version") })
	if output := c.runCommand("get", "key", "--endpoints", member.Address); output != "after\n" {
		t.Errorf("get through the replaced node printed %q, expected the value from after the finalization", output)
	}
	commands.runDataCommands()
}

// The cluster has cluster version 4, which this release does not write.
func TestRollingUpgradeMigratesUnfinalizedPreviousReleaseAfterStop(t *testing.T) {
	c := startMixedCluster(t, clusterOptions{clusterVersion: version.PreviousCluster - 1})
	model := newKeyModel(c.testCluster)
	model.putKeys(1, "cold")
	c.runCommand("range", "tier", "--evict")
	model.putKeys(2, "hot")
	c.runCommand("backup", "create", "--to", c.backupURL)

	// A node that is upgraded alone takes no part, and can return.
	member := c.Nodes[2]
	member.Stop()
	member.Command[0] = c.newProgram
	requireNoError(t, member.Start())
	waitUntil(t, func() error { return checkLogLine(member, "the cluster protocol of the sender has format version") })
	model.putKeys(3, "without the upgraded node")
	member.Stop()
	c.restartOnProgram(member, c.oldProgram)

	for _, node := range c.Nodes {
		node.Stop()
		node.Command[0] = c.newProgram
	}
	c.restartNodes(c.Nodes...)
	commands := c.selectCommands(c.newProgram)
	commands.runCommand("node", "wait-ready", "--timeout", operationTimeout.String())
	model.checkKeys()
	c.runOperatorCommands(c.newProgram)
	if status := c.getUpgradeStatus(); status.ActiveVersion != version.PreviousCluster {
		t.Errorf("the status is %+v, expected active version %d", status, version.PreviousCluster)
	}
	commands.runCommand("upgrade", "finalize")
	model.checkKeys()
}
