//go:build linux

package test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curlew-grid/tierkv/internal/devcluster"
)

// link is one direction between two processes. A nil process stands for the test's own clients.
type link struct{ from, to *devcluster.Process }

// proxyNetwork carries all traffic to the nodes, and theirs to the object store, so that a test can cut single links.
// A cut link holds its bytes back, as TCP does when packets are lost.
type proxyNetwork struct {
	cluster *testCluster
	mutex   sync.Mutex
	current *partition
}

// partition is a set of cut links.
type partition struct {
	links  []link
	healed chan struct{}
	// resetsConnections drops the bytes that were held back; otherwise they arrive late.
	resetsConnections bool
}

// startProxyNetwork restarts the nodes behind proxies, which take over their addresses. It needs Linux's /proc.
func (c *testCluster) startProxyNetwork() *proxyNetwork {
	c.t.Helper()
	basePort, reservation, err := devcluster.ReserveBasePort()
	requireNoError(c.t, err)
	n := &proxyNetwork{cluster: c}
	c.t.Cleanup(func() {
		n.healLinks()
		requireNoError(c.t, reservation.Close())
	})
	c.killNodes(c.Nodes...)
	bucketProxy := fmt.Sprint("127.0.0.1:", basePort)
	n.startProxy(bucketProxy, strings.TrimPrefix(c.GetObjectStoreEndpoint(), "http://"), c.ObjectStore)
	for nodeIndex, node := range c.Nodes {
		listenAddress := fmt.Sprint("127.0.0.1:", basePort+1+nodeIndex)
		node.Command = append(node.Command, "--listen-address", listenAddress, "--s3-endpoint", "http://"+bucketProxy)
		n.startProxy(node.Address, listenAddress, node.Process)
	}
	c.restartNodes(c.Nodes...)
	return n
}

// cutLinks starts a partition, which lasts until healLinks.
func (n *proxyNetwork) cutLinks(links []link, resetsConnections bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.current = &partition{links: links, healed: make(chan struct{}), resetsConnections: resetsConnections}
}

func (n *proxyNetwork) healLinks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.current != nil {
		close(n.current.healed)
		n.current = nil
	}
}

func (n *proxyNetwork) getPartition() *partition {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.current
}

func (n *proxyNetwork) startProxy(address, targetAddress string, target *devcluster.Process) {
	listener, err := net.Listen("tcp", address)
	requireNoError(n.cluster.t, err)
	n.cluster.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(connection, targetAddress, target)
		}
	}()
}

func (n *proxyNetwork) forwardConnection(incoming net.Conn, targetAddress string, target *devcluster.Process) {
	defer incoming.Close()
	outgoing, err := net.DialTimeout("tcp", targetAddress, time.Second)
	if err != nil {
		return
	}
	defer outgoing.Close()
	// The search is slow, so only a connection that meets a partition pays for it.
	findSource := sync.OnceValue(func() *devcluster.Process { return n.findSourceProcess(incoming) })
	ended, markEnded := context.WithCancel(context.Background())
	go n.copyBytes(outgoing, incoming, func() link { return link{findSource(), target} }, markEnded)
	go n.copyBytes(incoming, outgoing, func() link { return link{target, findSource()} }, markEnded)
	<-ended.Done()
}

func (n *proxyNetwork) copyBytes(destination, source net.Conn, getLink func() link, markEnded func()) {
	defer markEnded()
	for buffer := make([]byte, 64<<10); ; {
		length, readErr := source.Read(buffer)
		if p := n.getPartition(); p != nil && slices.Contains(p.links, getLink()) {
			if <-p.healed; p.resetsConnections {
				return
			}
		}
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			return
		}
	}
}

// findSourceProcess returns the node that opened a connection, or nil. It asks the kernel and not the protocol, so it
// covers peer, gRPC and S3 connections alike.
func (n *proxyNetwork) findSourceProcess(connection net.Conn) *devcluster.Process {
	sourcePort, proxyPort := connection.RemoteAddr().(*net.TCPAddr).Port, connection.LocalAddr().(*net.TCPAddr).Port
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		n.cluster.t.Error(err)
		return nil
	}
	// The kernel's table can skip a socket while others close.
	for range 3 {
		sockets, _ := proc.NetTCP() //nolint:staticcheck // Netlink is faster, but this is rare. A failed read finds no socket.
		for _, socket := range sockets {
			if int(socket.LocalPort) == sourcePort && int(socket.RemPort) == proxyPort {
				return n.findSocketOwner(proc, socket.Inode)
			}
		}
	}
	return nil
}

func (n *proxyNetwork) findSocketOwner(proc procfs.FS, inode uint64) *devcluster.Process {
	for _, node := range n.cluster.Nodes {
		if process, err := proc.Proc(node.GetPID()); err == nil {
			// A process that has just ended has no files.
			if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return node.Process
			}
		}
	}
	return nil
}

// listLinks returns the links from each node of one group to each of another.
func listLinks(from, to []*devcluster.Node) (links []link) {
	for _, source := range from {
		for _, target := range to {
			links = append(links, link{source.Process, target.Process})
		}
	}
	return links
}
