package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// isolationInterval is how long a connection that an isolated node opens may work before it is cut too.
const isolationInterval = 10 * time.Millisecond

// IsolateNode cuts the node off from the cluster's other processes and from this one until ctx ends.
// It attaches a filter that drops every packet to both ends of each of the node's connections, and to its listeners. TCP then retransmits and
// times out as on a failed link, and unlike a proxy this costs nothing outside the partition. It needs no privilege, since the processes are children.
func (c *Cluster) IsolateNode(ctx context.Context, node *Node) (err error) {
	nodePID, otherPIDs := node.GetPID(), []int{os.Getpid(), c.ObjectStore.GetPID()}
	for _, other := range c.Nodes {
		if other != node && other.IsRunning() {
			otherPIDs = append(otherPIDs, other.GetPID())
		}
	}
	defer func() {
		for _, pid := range append(otherPIDs, nodePID) {
			err = errors.Join(err, visitSockets(pid, func(socket int, _, _ int) error {
				_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It fails for a socket without a filter.
				return nil
			}))
		}
	}()
	isPortCut := map[[2]int]bool{}
	for ; ctx.Err() == nil && err == nil; time.Sleep(isolationInterval) {
		cutCount := len(isPortCut)
		err = visitSockets(nodePID, func(socket int, localPort, remotePort int) error {
			isPortCut[[2]int{localPort, remotePort}] = true
			return dropIncomingPackets(socket)
		})
		for index := 0; index < len(otherPIDs) && len(isPortCut) > cutCount && err == nil; index++ {
			err = visitSockets(otherPIDs[index], func(socket int, localPort, remotePort int) error {
				if !isPortCut[[2]int{remotePort, localPort}] {
					return nil
				}
				return dropIncomingPackets(socket)
			})
		}
	}
	return err
}

func dropIncomingPackets(socket int) error {
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
}

// visitSockets passes visit a duplicate of each IPv4 socket of the process. A listener's remotePort is zero.
func visitSockets(pid int, visit func(socket int, localPort, remotePort int) error) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil {
		return err
	}
	pidDescriptor, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(pidDescriptor)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor)); !strings.HasPrefix(target, "socket:") {
			continue
		}
		socket, err := unix.PidfdGetfd(pidDescriptor, int(descriptor), 0)
		if errors.Is(err, unix.EBADF) {
			continue // The process has closed it since.
		} else if err != nil {
			return fmt.Errorf("duplicate descriptor %d of process %d: %w", descriptor, pid, err)
		}
		if localPort := getPort(unix.Getsockname(socket)); localPort != 0 {
			err = visit(socket, localPort, getPort(unix.Getpeername(socket)))
		}
		if err := errors.Join(err, unix.Close(socket)); err != nil {
			return err
		}
	}
	return nil
}

func getPort(address unix.Sockaddr, _ error) int {
	if address, isIPv4 := address.(*unix.SockaddrInet4); isIPv4 {
		return address.Port
	}
	return 0
}
