package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

const unknownVersion = 99

type listedBuild struct {
	Version string         `json:"version"`
	Formats map[string]int `json:"formats"`
}

func TestVersionListsTheBuildOfEachNode(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{})
	expected := decodeJSON[listedBuild](t, c.runCommand("version", "--json"))
	if expected.Version == "" || expected.Formats["peer"] != version.Peer {
		t.Fatalf("version printed %+v, expected a version and peer format %d", expected, version.Peer)
	}
	c.Nodes[2].Stop()
	nodes := decodeJSON[[]struct{ Build *listedBuild }](t, c.runCommand("version", "--nodes", "--json"))
	if len(nodes) != 3 || nodes[0].Build == nil || !maps.Equal(nodes[0].Build.Formats, expected.Formats) || nodes[2].Build != nil {
		t.Errorf("version --nodes printed %+v, expected %+v for a running node and null for the stopped one", nodes, expected)
	}
	if script := c.runCommand("completion", "bash"); !strings.Contains(script, "complete -o default") {
		t.Errorf("completion bash printed %q, expected a completion script", script)
	}
}

// buildOtherRelease builds this tree with the constants of package version that match namePattern set to unknownVersion.
func buildOtherRelease(t *testing.T, namePattern string) string {
	directory := t.TempDir()
	sourcePath, err := filepath.Abs("../internal/base/version/version.go")
	requireNoError(t, err)
	source, err := os.ReadFile(sourcePath)
	requireNoError(t, err)
	changed := regexp.MustCompile(`\t(`+namePattern+`) += \w+`).ReplaceAll(source, fmt.Appendf(nil, "\t$1 = %d", unknownVersion))
	if bytes.Equal(changed, source) {
		t.Fatalf("%s has no constant %s", sourcePath, namePattern)
	}
	changedPath, overlayPath, program := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "tierkv")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: changedPath}})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(changedPath, changed, 0o600))
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.Command("go", "build", "-pgo=off", "-overlay", overlayPath, "-o", program, "../cmd/tierkv").CombinedOutput(); err != nil {
		t.Fatalf("build tierkv: %v\n%s", err, output)
	}
	return program
}

// requireVersionRefusal runs a command that must fail with an error that names both versions.
func requireVersionRefusal(t *testing.T, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(newOperationContext(t), program, arguments...)
	command.Env = devcluster.GetChildEnvironment()
	output, _ := command.CombinedOutput()
	pattern := fmt.Sprintf(`has format version (%[1]d, and this release supports only version \d+|\d+, and this release supports only version %[1]d)`, unknownVersion)
	if exitCode := command.ProcessState.ExitCode(); exitCode != 3 || !regexp.MustCompile(pattern).Match(output) {
		t.Errorf("%s gave exit code %d and %q, expected 3 and both format versions", arguments[0], exitCode, output)
	}
}

func TestOtherReleaseIsRefused(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full, because it compiles the tree once for each format")
	}
	c := startCluster(t, clusterOptions{})
	model, member := newKeyModel(c), c.Nodes[2]
	model.putKeys(1, "first")
	memberID := member.ID

	member.Stop()
	for _, constantName := range []string{"Witness", "Log", "Checkpoint"} {
		requireVersionRefusal(t, buildOtherRelease(t, constantName), member.Command[1:]...)
	}
	otherClient, otherPeer := buildOtherRelease(t, "Client"), buildOtherRelease(t, "Peer")
	otherCluster := buildOtherRelease(t, "Cluster|PreviousCluster")
	requireVersionRefusal(t, otherClient, "put", getModelKey(0), "refused", "--endpoints", c.Nodes[0].Address)

	// A new node takes the stopped member's ports, and keeps asking to join.
	for _, program := range []string{otherClient, otherPeer, otherCluster} {
		directory := t.TempDir()
		newcomer := &devcluster.Node{Process: &devcluster.Process{Name: "the new node", LogPath: filepath.Join(directory, "node.log")}}
		process := startProcess(t, newcomer.LogPath, slices.Concat([]string{program}, member.Command[1:], []string{"--data-dir", filepath.Join(directory, "data")})...)
		expected := fmt.Sprintf("has format version %d, and this release supports only", unknownVersion)
		if program == otherCluster {
			// The node itself refuses a cluster whose active version it cannot write.
			expected = fmt.Sprintf("has format version %d, and this release supports only version %d", version.Cluster, unknownVersion)
		}
		waitUntil(t, func() error { return checkLogLine(newcomer, expected) })
		requireNoError(t, stopProcess(process))
	}

	c.restartNodes(member)
	if member.ID != memberID {
		t.Errorf("the member has ID %d, expected %d: another release set its files aside", member.ID, memberID)
	}
	model.checkKeys()
	c.runCommand("verify")
}
