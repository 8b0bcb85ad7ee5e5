// Package devcluster runs a whole cluster on one machine: s3sim and the nodes, each a child process on loopback.
// `tierkv dev`, the demo, the benchmark layouts and the process-level tests all use it.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// readyTimeout bounds each wait for a process or the cluster. It is generous because machines are shared.
	readyTimeout = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	// s3simCredential is both the access key and the secret key: s3sim checks no signature.
	s3simCredential = "s3sim"
)

// Node is a node's process and its listeners.
type Node struct {
	*Process
	// ID is the node's ID when WaitUntilReady last succeeded. A node that lost its disk gets a new one.
	ID                                keyspace.NodeID
	Address, RESPAddress, HTTPAddress string
}

// Cluster is a running local cluster. Its processes may be signalled concurrently; its own methods may not run
// concurrently with AddNode, WaitUntilReady or Close.
type Cluster struct {
	ObjectStore *Process
	Nodes       []*Node

	options   Options
	ports     portBlock
	directory *vfs.OS
	router    *router.Router
	// portReservation is nil if the caller chose the ports.
	portReservation io.Closer
	// cancelStart is nil once Start has returned.
	cancelStart atomic.Pointer[context.CancelCauseFunc]
}

// Start creates or reopens a cluster, waits until it serves requests with all its replicas, and writes
// DescriptionFileName. The caller must Close it.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	var err error
	if options.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
		return nil, err
	}
	if err := options.validateRanges(); err != nil {
		return nil, err
	}
	existingCount := countNodeDirectories(options.DataDirectory)
	options.NodeCount = max(options.NodeCount, existingCount)
	initialSettings, err := options.getInitialSettings()
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options}
	if c.directory, err = vfs.OpenOS(options.DataDirectory); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.cancelStart.Store(&cancel)
	err = c.startProcesses(ctx, existingCount, initialSettings)
	c.cancelStart.Store(nil)
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		c.Kill()
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func getNodeName(nodeIndex int) string {
	return fmt.Sprintf("node%d", nodeIndex+1)
}

// countNodeDirectories counts up to the last node directory, so that a wiped node before it is started too.
func countNodeDirectories(dataDirectory string) int {
	for count := MaxNodeCount; count > 0; count-- {
		if _, err := os.Stat(filepath.Join(dataDirectory, getNodeName(count-1))); err == nil {
			return count
		}
	}
	return 0
}

func (c *Cluster) startProcesses(ctx context.Context, existingCount int, initialSettings settings.Settings) (err error) {
	// A run that was killed leaves its description, which a script would mistake for this run's.
	if err := c.removeDescription(); err != nil {
		return err
	}
	if err := c.assignPorts(); err != nil {
		return err
	}
	if err := c.createCertificates(); err != nil {
		return err
	}
	dialer, err := rpc.NewDialer(c.GetRootCredentials())
	if err != nil {
		return err
	}
	if c.router, err = dialer.NewRouter(c.GetEndpoints()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, c.router.Close)()
	if err := c.startObjectStore(ctx); err != nil {
		return err
	}
	if err := c.startInitialNodes(existingCount); err != nil {
		return err
	}
	if err := c.initializeOrConfigure(initialSettings); err != nil {
		return err
	}
	// New nodes join one at a time, so that their IDs follow their ports.
	for len(c.Nodes) < c.options.NodeCount {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(); err != nil {
		return err
	}
	if err := admin.WaitUntilRestartable(c.router, func(error) {}, time.Now().Add(readyTimeout)); err != nil {
		return err
	}
	if err := c.acceptOwnBucket(c.GetObjectStoreEndpoint()); err != nil {
		return err
	}
	return c.writeDescription()
}

func (c *Cluster) assignPorts() (err error) {
	if c.options.BasePort != 0 {
		c.ports = portBlock(c.options.BasePort)
		return c.ports.checkFree(c.options.NodeCount)
	}
	// The block is not checked a second time: a child that another cluster is forking may still hold a socket of the first check.
	var basePort int
	basePort, c.portReservation, err = ReserveBasePort()
	c.ports = portBlock(basePort)
	return err
}

// newProcess returns a process that keeps its data under the given name in parentDirectory, and its log in the cluster's directory.
func (c *Cluster) newProcess(parentDirectory, name, cpuList string, arguments ...string) *Process {
	dataDirectory, logPath := filepath.Join(parentDirectory, name), filepath.Join(c.options.DataDirectory, name+".log")
	command := append(append([]string{c.options.Program}, arguments...), "--data-dir", dataDirectory)
	if cpuList != "" {
		command = append([]string{"taskset", "--cpu-list", cpuList}, command...)
	}
	return &Process{Name: name, Command: command, DataDirectory: dataDirectory, LogPath: logPath, onExit: c.reportExit}
}

func (c *Cluster) reportExit(err error) {
	if cancelStart := c.cancelStart.Load(); cancelStart != nil {
		(*cancelStart)(err)
	} else if c.options.OnExit != nil {
		c.options.OnExit(err)
	}
}

func (c *Cluster) startObjectStore(ctx context.Context) error {
	parentDirectory := cmp.Or(c.options.ObjectStoreDirectory, c.options.DataDirectory)
	c.ObjectStore = c.newProcess(parentDirectory, "s3sim", c.options.ObjectStoreCPUs, "s3sim", "serve", "--address", c.ports.getObjectStoreAddress())
	if err := c.ObjectStore.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		if _, err := s3sim.GetStats(ctx, c.GetObjectStoreEndpoint()); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// startInitialNodes starts the nodes that exist, or else the first.
func (c *Cluster) startInitialNodes(existingCount int) error {
	if existingCount <= 1 {
		// Init needs an answer from every join address, so only the later runs of this node name the others.
		override := "--join=" + c.GetEndpoints()[0]
		node, err := c.startNextNode(override)
		if err == nil {
			node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return argument == override })
		}
		return err
	}
	for range existingCount {
		if _, err := c.startNextNode(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startNextNode(extraArguments ...string) (*Node, error) {
	nodeIndex, node := len(c.Nodes), &Node{}
	if nodeIndex == MaxNodeCount {
		return nil, fmt.Errorf("the cluster already has the maximum of %d nodes", MaxNodeCount)
	}
	node.Address, node.RESPAddress, node.HTTPAddress = c.ports.getNodeAddresses(nodeIndex)
	arguments := append([]string{
		"node", "--address", node.Address, "--resp-address", node.RESPAddress, "--http-address", node.HTTPAddress,
		"--join", strings.Join(c.GetEndpoints(), ","),
		"--s3-endpoint", c.GetObjectStoreEndpoint(), "--s3-bucket", s3sim.DefaultBucket, "--s3-region", "us-east-1", "--s3-path-style",
		"--s3-access-key", s3simCredential, "--s3-secret-key", s3simCredential,
	}, slices.Concat(c.listTLSArguments(), c.options.NodeArguments)...)
	cpuList := ""
	if nodeIndex < len(c.options.NodeCPUs) {
		cpuList = c.options.NodeCPUs[nodeIndex]
	}
	node.Process = c.newProcess(c.options.DataDirectory, getNodeName(nodeIndex), cpuList, append(arguments, extraArguments...)...)
	c.Nodes = append(c.Nodes, node)
	return node, node.Start()
}

// initializeOrConfigure creates the cluster unless a started node is a member of one, whose settings it then updates.
func (c *Cluster) initializeOrConfigure(initialSettings settings.Settings) error {
	deadline := time.Now().Add(readyTimeout)
	var members []nodeapi.NodeStatus
	for _, node := range c.Nodes {
		status, err := c.GetNodeStatus(node, deadline)
		if err != nil {
			return err
		} else if status.NodeID != 0 {
			members = append(members, status)
		}
	}
	if len(members) == 0 {
		clusterVersion := cmp.Or(c.options.ClusterVersion, version.Cluster)
		_, err := admin.InitializeAtVersion(c.router, c.Nodes[0].Address, initialSettings, clusterVersion, deadline)
		return err
	}
	err := c.confirmDisks(members, deadline)
	if err == nil && len(c.options.Settings) > 0 {
		_, err = admin.SetSettings(c.router, c.options.Settings, deadline)
	}
	return err
}

// confirmDisks confirms the disks of a cluster with one replica, which no other voter can, or of a restored one.
// Its directory holds every disk and the bucket, so there is no newer copy to wait for.
func (c *Cluster) confirmDisks(members []nodeapi.NodeStatus, deadline time.Time) error {
	description, err := router.CallNode(c.router, control.DescribeNode, 0, control.DescribeNodeRequest{}, deadline)
	isRestored := !slices.ContainsFunc(members, func(member nodeapi.NodeStatus) bool { return !member.Load.IsRolledBack })
	if err != nil || description.State.Settings.Replicas > 1 && !isRestored {
		return err
	}
	for _, member := range members {
		request := nodeapi.ConfirmDiskRequest{ProcessID: member.ProcessID, AcceptsDataLoss: isRestored}
		if _, err := router.CallAddress(c.router, nodeapi.ConfirmDisk, member.Address, request, deadline); err != nil {
			return fmt.Errorf("confirm the disk of node %d: %w", member.NodeID, err)
		}
	}
	return nil
}

// AddNode starts one more node, with extra `tierkv node` arguments, and waits until it has joined.
func (c *Cluster) AddNode(extraArguments ...string) (*Node, error) {
	node, err := c.startNextNode(extraArguments...)
	if err != nil {
		return nil, err
	}
	return node, c.waitUntilJoined(node, time.Now().Add(readyTimeout))
}

// GetNodeStatus asks one node for its identity, load and metrics.
func (c *Cluster) GetNodeStatus(node *Node, deadline time.Time) (nodeapi.NodeStatus, error) {
	status, err := router.CallAddress(c.router, nodeapi.GetNodeStatus, node.Address, kv.Empty{}, deadline)
	if err != nil {
		return status, fmt.Errorf("get the status of %s: %w", node.Name, err)
	}
	return status, nil
}

func (c *Cluster) waitUntilJoined(node *Node, deadline time.Time) error {
	for ; ; time.Sleep(pollInterval) {
		status, err := c.GetNodeStatus(node, deadline)
		switch {
		case err != nil:
			return err
		case status.NodeID != 0:
			node.ID = status.NodeID
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("%s has not joined within %v; its log is %s", node.Name, readyTimeout, node.LogPath)
		}
	}
}

// WaitUntilReady waits until every running node has joined, and every range has a leader and all its replicas.
func (c *Cluster) WaitUntilReady() error {
	deadline, runningCount := time.Now().Add(readyTimeout), 0
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			continue
		}
		runningCount++
		if err := c.waitUntilJoined(node, deadline); err != nil {
			return err
		}
	}
	if err := admin.WaitUntilReady(c.router, runningCount, deadline); err != nil {
		return fmt.Errorf("cluster is not ready: %w", err)
	}
	return nil
}

// GetEndpoints returns the gRPC address of every node.
func (c *Cluster) GetEndpoints() []string {
	endpoints := make([]string, max(c.options.NodeCount, len(c.Nodes)))
	for nodeIndex := range endpoints {
		endpoints[nodeIndex], _, _ = c.ports.getNodeAddresses(nodeIndex)
	}
	return endpoints
}

// GetObjectStoreEndpoint returns the URL of s3sim.
func (c *Cluster) GetObjectStoreEndpoint() string {
	return "http://" + c.ports.getObjectStoreAddress()
}

// GetRouter returns a router for package admin. Close closes it.
func (c *Cluster) GetRouter() *router.Router {
	return c.router
}

// endProcesses ends the nodes concurrently, and then the object store, which they may still be using.
func (c *Cluster) endProcesses(end func(*Process)) {
	var nodes sync.WaitGroup
	for _, node := range c.Nodes {
		nodes.Go(func() { end(node.Process) })
	}
	nodes.Wait()
	if c.ObjectStore != nil {
		end(c.ObjectStore)
	}
}

// Kill ends every process with SIGKILL.
func (c *Cluster) Kill() {
	c.endProcesses((*Process).Kill)
}

// Close removes DescriptionFileName and stops the processes that still run. The data stays.
func (c *Cluster) Close() error {
	err := c.removeDescription()
	if c.router != nil {
		c.router.Close()
	}
	c.endProcesses((*Process).Stop)
	for _, node := range c.Nodes {
		if !c.options.KeepsMachineRecords {
			err = errors.Join(err, vfs.RemoveVolatile(node.DataDirectory))
		}
	}
	if c.portReservation != nil {
		err = errors.Join(err, c.portReservation.Close())
	}
	return errors.Join(err, c.directory.Close())
}

func (c *Cluster) removeDescription() error {
	if err := os.Remove(c.GetDescriptionPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
