package devcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// MaxNodeCount is the number of nodes whose listeners fit in one block of ports.
	MaxNodeCount = 30

	portBlockSize = 100
	maxBasePort   = 65536 - portBlockSize

	// Free blocks are taken below the ephemeral range, so no outgoing connection takes a killed node's port.
	// That range starts at 32768 by default, but at about 16000 in some sandboxes and virtual machines.
	firstFreeBasePort = 10000
	freeBlockCount    = 60

	// FixtureBasePort is stored in the test fixtures with the nodes' addresses, so ReserveBasePort never returns it.
	FixtureBasePort = 11900
)

// portBlock assigns the ports that start at a base port: the object store first, then MaxNodeCount ports for each of
// gRPC, RESP and HTTP.
type portBlock int

func (b portBlock) getAddress(offset int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(int(b)+offset))
}

func (b portBlock) getObjectStoreAddress() string {
	return b.getAddress(0)
}

func (b portBlock) getNodeAddresses(nodeIndex int) (address, respAddress, httpAddress string) {
	offset := nodeIndex + 1
	return b.getAddress(offset), b.getAddress(MaxNodeCount + offset), b.getAddress(2*MaxNodeCount + offset)
}

// checkFree fails if a port that nodeCount nodes and the object store need is in use. Without this check, start-up
// would send its requests to whichever server owns the port.
func (b portBlock) checkFree(nodeCount int) error {
	addresses := []string{b.getObjectStoreAddress()}
	for nodeIndex := range nodeCount {
		address, respAddress, httpAddress := b.getNodeAddresses(nodeIndex)
		addresses = append(addresses, address, respAddress, httpAddress)
	}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("base port %d is not usable: %w", int(b), err)
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

// ReserveBasePort reserves any free block of ports.
func ReserveBasePort() (basePort int, reservation io.Closer, err error) {
	for _, blockIndex := range rand.Perm(freeBlockCount) {
		if basePort = firstFreeBasePort + blockIndex*portBlockSize; basePort == FixtureBasePort {
			continue
		}
		if reservation, err = ReservePortBlock(basePort); err == nil {
			return basePort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("no free block of %d loopback ports from port %d on", portBlockSize, firstFreeBasePort)
}

// ReservePortBlock fails unless the block at basePort is free. Until the reservation is closed it listens on the block's last port,
// which no cluster uses, so that other callers on this machine skip the block.
func ReservePortBlock(basePort int) (reservation io.Closer, err error) {
	block := portBlock(basePort)
	listener, err := net.Listen("tcp", block.getAddress(portBlockSize-1))
	if err != nil {
		return nil, err
	}
	if err := block.checkFree(MaxNodeCount); err != nil {
		_ = listener.Close()
		return nil, err
	}
	return listener, nil
}
