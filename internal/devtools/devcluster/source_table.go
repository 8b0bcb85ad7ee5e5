package devcluster

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"
)

// scansPerLookup is above one because the kernel's table can skip a socket while others close.
const scansPerLookup = 3

// portPair identifies a loopback connection.
type portPair struct{ source, target int }

type sourceEntry struct {
	process *Process
	// scanNumber is that of the last scan that listed the connection.
	scanNumber int64
}

// sourceTable finds the node that opened a connection. It asks the kernel and not the protocol, so it covers peer,
// gRPC and S3 connections alike. Lookups share their scans: one for each connection would saturate the cores during
// a fault that causes reconnections, and the resulting timeouts would cause more of them.
type sourceTable struct {
	scanSockets      func() map[portPair]*Process
	startedScanCount atomic.Int64

	// mutex is held during a scan.
	mutex   sync.Mutex
	entries map[portPair]sourceEntry
}

func newSourceTable(scanSockets func() map[portPair]*Process) *sourceTable {
	return &sourceTable{scanSockets: scanSockets, entries: map[portPair]sourceEntry{}}
}

// newLookup takes the ports of a connection that was just accepted. findSource returns nil if no node opened it.
func (t *sourceTable) newLookup(ports portPair) (findSource func() *Process) {
	// An earlier scan may have listed a previous connection with the same ports.
	firstScanNumber := t.startedScanCount.Load() + 1
	return sync.OnceValue(func() *Process {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for t.entries[ports].scanNumber < firstScanNumber {
			if t.startedScanCount.Load()+1 >= firstScanNumber+scansPerLookup {
				return nil
			}
			scanNumber := t.startedScanCount.Add(1)
			for listedPorts, process := range t.scanSockets() {
				t.entries[listedPorts] = sourceEntry{process, scanNumber}
			}
		}
		return t.entries[ports].process
	})
}

// listSocketOwners returns every TCP socket of the machine, with the node that holds it or nil.
func (c *Cluster) listSocketOwners(proc procfs.FS) map[portPair]*Process {
	sockets, _ := proc.NetTCP() //nolint:staticcheck // Netlink is faster, but scans are rare. A failed read finds no socket.
	ownersByFile := map[string]*Process{}
	for _, node := range c.Nodes {
		if process, err := proc.Proc(node.GetPID()); err == nil {
			targets, _ := process.FileDescriptorTargets() // A process that has just ended has no files.
			for _, target := range targets {
				ownersByFile[target] = node.Process
			}
		}
	}
	owners := map[portPair]*Process{}
	for _, socket := range sockets {
		ports := portPair{int(socket.LocalPort), int(socket.RemPort)}
		owners[ports] = ownersByFile[fmt.Sprintf("socket:[%d]", socket.Inode)]
	}
	return owners
}
