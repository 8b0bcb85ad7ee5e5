package test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// clusterOptions configures a test cluster. The zero value is three nodes with the default settings.
type clusterOptions struct {
	nodeCount int
	// settings holds NAME=VALUE assignments.
	settings      []string
	nodeArguments []string
	// isExitAllowed lets a process end by itself without failing the test.
	isExitAllowed bool
	// hasTLS makes the cluster's clients and commands act as the user root.
	hasTLS bool
	// program and clusterVersion, if set, replace the binary of this tree and its cluster version.
	program        string
	clusterVersion int
}

// testCluster is a cluster of real processes. Its methods fail the test on an error, so only the test's own
// goroutine may call them. Each of Nodes, and ObjectStore, has Start, Kill, Stop, Pause and Resume.
type testCluster struct {
	*devcluster.Cluster
	t *testing.T
	// client is connected to all nodes.
	client *client.Client
	// program, if set, replaces the binary of this tree in commands.
	program string
}

// startCluster makes the test parallel and starts a cluster that ends with the test.
func startCluster(t *testing.T, options clusterOptions) *testCluster {
	t.Helper()
	acquireClusterSlot(t)
	return startAdditionalCluster(t, options)
}

// startAdditionalCluster is startCluster for a test that already has a cluster slot.
func startAdditionalCluster(t *testing.T, options clusterOptions) *testCluster {
	t.Helper()
	assignments, err := settings.ParseAssignments(options.settings)
	requireNoError(t, err)
	clusterOptions := devcluster.Options{
		Program:        cmp.Or(options.program, getProgram(t)),
		ClusterVersion: options.clusterVersion,
		DataDirectory:  makeTestDirectory(t),
		NodeCount:      max(options.nodeCount, 3),
		Settings:       assignments,
		NodeArguments:  options.nodeArguments,
		HasTLS:         options.hasTLS,
	}
	if !options.isExitAllowed {
		clusterOptions.OnExit = func(err error) { t.Error(err) }
	}
	cluster, err := devcluster.Start(t.Context(), clusterOptions)
	requireNoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		if t.Failed() {
			for _, node := range cluster.Nodes {
				t.Logf("end of %s:\n%s", node.LogPath, node.GetLogTail())
			}
		}
		requireNoError(t, cluster.Close())
	})
	c := &testCluster{Cluster: cluster, t: t, program: options.program}
	c.client = c.connectClient(c.GetEndpoints()...)
	return c
}

// newOperationContext returns a context that ends after operationTimeout or with the test.
func newOperationContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), operationTimeout)
	t.Cleanup(cancel)
	return ctx
}

// connectClient returns a new client, which is closed with the test.
func (c *testCluster) connectClient(endpoints ...string) *client.Client {
	c.t.Helper()
	files := c.GetRootCredentials().Files
	connected, err := client.Connect(newOperationContext(c.t), client.Config{Endpoints: endpoints, CAFile: files.CA, CertificateFile: files.Certificate, KeyFile: files.Key})
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, connected.Close()) })
	return connected
}

// waitUntilReady waits until every range has a leader and all its replicas, and refreshes each running node's ID.
func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	requireNoError(c.t, c.WaitUntilReady())
}

// restartNodes starts nodes that were killed or stopped, and waits until the cluster is ready.
func (c *testCluster) restartNodes(nodes ...*devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		requireNoError(c.t, node.Start())
	}
	c.waitUntilReady()
}

// killNodes kills the nodes at the same time.
func (c *testCluster) killNodes(nodes ...*devcluster.Node) {
	var kills sync.WaitGroup
	for _, node := range nodes {
		kills.Go(node.Kill)
	}
	kills.Wait()
}

// wipeNode kills a node and deletes its data directory.
func (c *testCluster) wipeNode(node *devcluster.Node) {
	c.t.Helper()
	node.Kill()
	requireNoError(c.t, os.RemoveAll(node.DataDirectory))
}

// addNode starts one more node, with extra `tierkv node` arguments, and waits until it has joined.
func (c *testCluster) addNode(arguments ...string) *devcluster.Node {
	c.t.Helper()
	node, err := c.AddNode(arguments...)
	requireNoError(c.t, err)
	return node
}

// findLeader returns the node that leads the range that holds key.
func (c *testCluster) findLeader(key string) *devcluster.Node {
	c.t.Helper()
	route, err := router.CallRange(c.GetRouter(), nodeapi.DescribeRange, keyspace.Key(key), kv.Empty{}, getDeadline())
	requireNoError(c.t, err)
	for _, node := range c.Nodes {
		if node.ID == route.Leader {
			return node
		}
	}
	c.t.Fatalf("key %q has leader %d, which is none of the cluster's processes", key, route.Leader)
	return nil
}

// getMetrics returns a node's counters and gauges, under keys of the form name{labels}.
func (c *testCluster) getMetrics(node *devcluster.Node) map[string]float64 {
	c.t.Helper()
	status, err := c.GetNodeStatus(node, getDeadline())
	requireNoError(c.t, err)
	return status.Metrics
}

// sumMetric adds up, over the running nodes, every series whose key starts with prefix.
func (c *testCluster) sumMetric(prefix string) (total float64) {
	c.t.Helper()
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			continue
		}
		for key, value := range c.getMetrics(node) {
			if strings.HasPrefix(key, prefix) {
				total += value
			}
		}
	}
	return total
}

func (c *testCluster) setObjectStoreFaults(faults objstore.Faults) {
	c.t.Helper()
	requireNoError(c.t, s3sim.SetFaults(newOperationContext(c.t), c.GetObjectStoreEndpoint(), faults))
}

func (c *testCluster) getObjectStoreStats() objstore.Stats {
	c.t.Helper()
	stats, err := s3sim.GetStats(newOperationContext(c.t), c.GetObjectStoreEndpoint())
	requireNoError(c.t, err)
	return stats
}

// commandResult is the outcome of one run of the tierkv binary.
type commandResult struct {
	output, errorOutput string
	// exitCode is -1 if the command could not start or was killed.
	exitCode int
}

// runProgram runs the binary with extra NAME=VALUE environment variables. Any goroutine may call it once
// getProgram has succeeded.
func runProgram(t *testing.T, environment []string, arguments ...string) commandResult {
	return runOtherProgram(t, getProgram(t), environment, arguments...)
}

func runOtherProgram(t *testing.T, program string, environment []string, arguments ...string) commandResult {
	var output, errorOutput bytes.Buffer
	command := exec.CommandContext(newOperationContext(t), program, arguments...)
	command.Env, command.Stdout, command.Stderr = append(devcluster.GetChildEnvironment(), environment...), &output, &errorOutput
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		errorOutput.WriteString(err.Error())
	}
	return commandResult{output.String(), errorOutput.String(), command.ProcessState.ExitCode()}
}

// requireSuccess fails the test unless the exit code is 0, and returns the standard output.
func (r commandResult) requireSuccess(t *testing.T) string {
	t.Helper()
	if r.exitCode != 0 {
		t.Fatalf("exit code %d, expected 0\n%s%s", r.exitCode, r.output, r.errorOutput)
	}
	return r.output
}

// tryCommand runs a tierkv command against the cluster. Any goroutine may call it.
func (c *testCluster) tryCommand(arguments ...string) commandResult {
	return c.tryCommandAs(c.GetRootCredentials(), arguments...)
}

func (c *testCluster) tryCommandAs(user rpc.Credentials, arguments ...string) commandResult {
	return runOtherProgram(c.t, cmp.Or(c.program, getProgram(c.t)), []string{
		"TIERKV_ENDPOINTS=" + strings.Join(c.GetEndpoints(), ","), "TIERKV_TOKEN=" + user.Token,
		"TIERKV_TLS_CA=" + user.Files.CA, "TIERKV_TLS_CERT=" + user.Files.Certificate, "TIERKV_TLS_KEY=" + user.Files.Key,
	}, arguments...)
}

// runCommand is tryCommand for a command that must succeed. It returns the standard output.
func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	return c.tryCommand(arguments...).requireSuccess(c.t)
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

// listedRange is one element of `tierkv range list --json`.
type listedRange struct {
	ID           keyspace.RangeID  `json:"id"`
	Start        string            `json:"start"`
	End          string            `json:"end"`
	Leader       keyspace.NodeID   `json:"leader"`
	Replicas     []keyspace.NodeID `json:"replicas"`
	HotBytes     int64             `json:"hot_bytes"`
	PendingBytes int64             `json:"pending_bytes"`
	ColdBytes    int64             `json:"cold_bytes"`
}

func (c *testCluster) listRanges() []listedRange {
	c.t.Helper()
	return decodeJSON[[]listedRange](c.t, c.runCommand("range", "list", "--json"))
}
