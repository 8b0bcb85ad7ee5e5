package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// retransmissionTimeout is the least that Linux uses.
	retransmissionTimeout = 200 * time.Millisecond
	// maxDelayedCount bounds the reads that wait in one direction of a connection.
	maxDelayedCount = 4096
)

// Link is one direction between two processes. A nil process stands for the caller's own clients.
type Link struct{ From, To *Process }

// ListLinks returns the links from each node of one group to each of another.
func ListLinks(from, to []*Node) (links []Link) {
	for _, source := range from {
		for _, target := range to {
			links = append(links, Link{source.Process, target.Process})
		}
	}
	return links
}

// LinkFault is what happens to the bytes on a link.
type LinkFault struct {
	// IsCut holds the bytes back, as TCP does when all packets are lost. They arrive late, unless ResetsConnections is set.
	IsCut, ResetsConnections bool
	Delay                    time.Duration
	// LossRate is the share of writes that arrive a retransmission timeout late, and block those behind them.
	LossRate float64
	// BytesPerSecond is shared by the faulty links into one process, and by those out of it.
	BytesPerSecond int
}

// activeFault is a LinkFault on a set of links.
type activeFault struct {
	LinkFault
	links  []Link
	healed chan struct{}

	mutex sync.Mutex
	// sendIdleAt and receiveIdleAt are when each process's bandwidth is free again.
	sendIdleAt, receiveIdleAt map[*Process]time.Time
}

// ProxyNetwork carries all traffic to the nodes' main ports, and theirs to the object store, so that single links can
// fail. It needs Linux's /proc.
type ProxyNetwork struct {
	cluster *Cluster
	sources *sourceTable
	closers []io.Closer
	fault   atomic.Pointer[activeFault]
}

// StartProxyNetwork restarts the nodes behind proxies, which take over their addresses. They use another block of
// ports, which basePort selects as in Options. The caller must Close the result, also after an error.
func (c *Cluster) StartProxyNetwork(basePort int) (n *ProxyNetwork, err error) {
	n = &ProxyNetwork{cluster: c}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return n, err
	}
	n.sources = newSourceTable(func() map[portPair]*Process { return c.listSocketOwners(proc) })
	if basePort == 0 {
		var reservation io.Closer
		if basePort, reservation, err = ReserveBasePort(); err != nil {
			return n, err
		}
		n.closers = append(n.closers, reservation)
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
	bucketProxy := fmt.Sprint("127.0.0.1:", basePort)
	err = n.startProxy(bucketProxy, strings.TrimPrefix(c.GetObjectStoreEndpoint(), "http://"), c.ObjectStore)
	for nodeIndex, node := range c.Nodes {
		listenAddress := fmt.Sprint("127.0.0.1:", basePort+1+nodeIndex)
		node.Command = append(node.Command, "--listen-address", listenAddress, "--s3-endpoint", "http://"+bucketProxy)
		err = errors.Join(err, n.startProxy(node.Address, listenAddress, node.Process), node.Start())
	}
	if err != nil {
		return n, err
	}
	if err := c.WaitUntilReady(); err != nil {
		return n, err
	}
	return n, c.acceptOwnBucket("http://" + bucketProxy)
}

// Close stops accepting connections.
func (n *ProxyNetwork) Close() (err error) {
	n.HealLinks()
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// ImpairLinks replaces the current fault.
func (n *ProxyNetwork) ImpairLinks(links []Link, fault LinkFault) {
	n.replaceFault(&activeFault{
		LinkFault: fault, links: links, healed: make(chan struct{}),
		sendIdleAt: map[*Process]time.Time{}, receiveIdleAt: map[*Process]time.Time{},
	})
}

// CutLinks starts a partition.
func (n *ProxyNetwork) CutLinks(links []Link, resetsConnections bool) {
	n.ImpairLinks(links, LinkFault{IsCut: true, ResetsConnections: resetsConnections})
}

// HealLinks ends the current fault.
func (n *ProxyNetwork) HealLinks() { n.replaceFault(nil) }

func (n *ProxyNetwork) replaceFault(fault *activeFault) {
	if previous := n.fault.Swap(fault); previous != nil {
		close(previous.healed)
	}
}

func (n *ProxyNetwork) startProxy(address, targetAddress string, target *Process) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	n.closers = append(n.closers, listener)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(connection, targetAddress, target)
		}
	}()
	return nil
}

func (n *ProxyNetwork) forwardConnection(incoming net.Conn, targetAddress string, target *Process) {
	defer incoming.Close()
	outgoing, err := net.DialTimeout("tcp", targetAddress, time.Second)
	if err != nil {
		return
	}
	defer outgoing.Close()
	ports := portPair{incoming.RemoteAddr().(*net.TCPAddr).Port, incoming.LocalAddr().(*net.TCPAddr).Port}
	findSource := n.sources.newLookup(ports)
	// A scan is slow, and at the start of a fault it would stall the healthy links too.
	defer time.AfterFunc(time.Second, func() { findSource() }).Stop()
	ended, markEnded := context.WithCancel(context.Background())
	copyBytes := func(destination, source net.Conn, getLink func() Link) {
		defer markEnded()
		writer := &delayedWriter{destination: destination}
		defer writer.flushAndClose()
		for buffer := make([]byte, 64<<10); ; {
			length, readErr := source.Read(buffer)
			var delay time.Duration
			if fault := n.fault.Load(); fault.involvesProcess(target) && slices.Contains(fault.links, getLink()) {
				if delay = fault.admitBytes(getLink(), length); fault.ResetsConnections {
					return
				}
			}
			if err := writer.writeAfter(delay, buffer[:length]); err != nil || readErr != nil {
				return
			}
		}
	}
	go copyBytes(outgoing, incoming, func() Link { return Link{findSource(), target} })
	go copyBytes(incoming, outgoing, func() Link { return Link{target, findSource()} })
	<-ended.Done()
}

func (f *activeFault) involvesProcess(process *Process) bool {
	return f != nil && slices.ContainsFunc(f.links, func(link Link) bool { return link.From == process || link.To == process })
}

// admitBytes blocks until byteCount bytes have entered the link, and returns their remaining delay.
func (f *activeFault) admitBytes(link Link, byteCount int) time.Duration {
	if f.IsCut {
		<-f.healed
	} else if f.BytesPerSecond != 0 {
		duration := time.Duration(byteCount) * time.Second / time.Duration(f.BytesPerSecond)
		select {
		case <-f.healed:
		case <-time.After(max(f.reserveTime(f.sendIdleAt, link.From, duration), f.reserveTime(f.receiveIdleAt, link.To, duration))):
		}
	}
	if rand.Float64() < f.LossRate {
		return f.Delay + retransmissionTimeout
	}
	return f.Delay
}

// reserveTime returns the time until the end of the reservation.
func (f *activeFault) reserveTime(idleAt map[*Process]time.Time, process *Process, duration time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	duration += max(time.Until(idleAt[process]), 0)
	idleAt[process] = time.Now().Add(duration)
	return duration
}

// delayedWriter keeps the order of its writes. It has a goroutine from the first delay on.
type delayedWriter struct {
	destination net.Conn
	queue       chan func()
	running     sync.WaitGroup
}

func (w *delayedWriter) writeAfter(delay time.Duration, data []byte) error {
	if w.queue == nil {
		if delay == 0 {
			_, err := w.destination.Write(data)
			return err
		}
		w.queue = make(chan func(), maxDelayedCount)
		w.running.Go(func() {
			for write := range w.queue {
				write()
			}
		})
	}
	dueTime, copied := time.Now().Add(delay), slices.Clone(data)
	w.queue <- func() {
		time.Sleep(time.Until(dueTime))
		_, _ = w.destination.Write(copied) // The reader of the other direction fails too, and ends the connection.
	}
	return nil
}

func (w *delayedWriter) flushAndClose() {
	if w.queue != nil {
		close(w.queue)
		w.running.Wait()
	}
}
