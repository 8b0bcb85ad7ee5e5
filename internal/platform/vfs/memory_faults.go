package vfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"time"
)

// ErrInjected is wrapped by the errors that Faults.ErrorRate and Faults.WriteBackErrorRate cause.
var ErrInjected = errors.New("injected I/O error")

// Operation classifies the calls of a Memory.
type Operation string

// OperationRead includes ListDirectory, GetFileStatus and GetSize, OperationWrite includes Truncate, and OperationSync includes SyncDirectory.
const (
	OperationCreate    Operation = "create"
	OperationOpen      Operation = "open"
	OperationRemove    Operation = "remove"
	OperationRename    Operation = "rename"
	OperationLink      Operation = "link"
	OperationRead      Operation = "read"
	OperationWrite     Operation = "write"
	OperationSync      Operation = "sync"
	OperationPunchHole Operation = "punch hole"
)

// Faults is the behaviour of a Memory. The zero value is a healthy disk whose calls never block.
type Faults struct {
	// Capacity, unless zero, makes a write that needs more blocks fail with ErrNoSpace.
	Capacity int64
	// Latency is the longest duration of an operation, and SyncLatency that of a sync. Durations are uniformly random.
	Latency, SyncLatency time.Duration
	// IsStalled blocks every operation until SetFaults clears it.
	IsStalled bool
	// ErrorRate is the probability that an operation fails with ErrInjected and has no effect.
	ErrorRate float64
	// WriteBackErrorRate is the probability that a sync fails, or the kernel's own write-back after one write in four.
	// The file's dirty pages then stay readable for a while, but reach the medium only if they are written again.
	WriteBackErrorRate float64
	// BeforeOperation may block or call the disk. An error from it fails the operation, which then has no effect.
	BeforeOperation func(operation Operation, name string) error
}

// SetFaults replaces the active faults.
func (m *Memory) SetFaults(faults Faults) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults = faults
	for _, waiter := range m.stallWaiters {
		waiter.Notify()
	}
	m.stallWaiters = nil
}

// GetFaults returns the active faults.
func (m *Memory) GetFaults() Faults {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faults
}

// runOperation applies the faults and calls run under the lock. The operation takes effect in the middle of its latency,
// so a crash can lose it or keep it before it returns, and a sync does not cover every write that overlaps it.
func (m *Memory) runOperation(operation Operation, name string, run func() error) (err error) {
	faults := m.waitWhileStalled()
	latency := faults.Latency
	if operation == OperationSync {
		latency = faults.SyncLatency
	}
	m.sleepUpTo(latency / 2)
	if faults.BeforeOperation != nil {
		err = faults.BeforeOperation(operation, name)
	}
	if err == nil && faults.ErrorRate > 0 && m.scheduler.Random().Float64() < faults.ErrorRate {
		err = ErrInjected
	}
	if err == nil {
		m.mutex.Lock()
		err = run()
		m.mutex.Unlock()
	}
	m.sleepUpTo(latency / 2)
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (m *Memory) sleepUpTo(limit time.Duration) {
	if limit > 0 {
		m.scheduler.Sleep(time.Duration(m.scheduler.Random().Int64N(int64(limit))))
	}
}

func (m *Memory) waitWhileStalled() Faults {
	m.mutex.Lock()
	for m.faults.IsStalled {
		waiter := m.scheduler.NewSignal()
		m.stallWaiters = append(m.stallWaiters, waiter)
		m.mutex.Unlock()
		waiter.Wait(time.Time{})
		m.mutex.Lock()
	}
	defer m.mutex.Unlock()
	return m.faults
}

// FlipBit inverts one bit of a file, in its synced version too. bitIndex counts from the start of the file. A bit in a hole is not changed.
func (m *Memory) FlipBit(name string, bitIndex int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node, offset := m.findInode(name), bitIndex/8
	if node == nil || offset >= node.current.size {
		return &fs.PathError{Op: "flip bit", Path: name, Err: fs.ErrNotExist}
	}
	for _, version := range []*content{&node.current, &node.synced} {
		if offset < version.size && version.getBlock(offset/BlockSize) != &zeroBlock {
			version.getWritableBlock(offset / BlockSize)[offset%BlockSize] ^= 1 << (bitIndex % 8)
		}
	}
	return nil
}

// PeekFile returns up to length bytes of a file from offset, or nil. No fault applies to it.
func (m *Memory) PeekFile(name string, offset, length int64) (data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.findInode(name)
	for end := offset + length; node != nil && offset < min(end, node.current.size); {
		part := node.current.getBlock(offset / BlockSize)[offset%BlockSize:]
		part = part[:min(int64(len(part)), end-offset, node.current.size-offset)]
		data, offset = append(data, part...), offset+int64(len(part))
	}
	return data
}

// Clone returns an independent copy without faults. What is unsynced here is unsynced there.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copies := inodeCopies{nil: nil}
	clone := &Memory{scheduler: m.scheduler, root: copies.copyInode(m.root)}
	for _, update := range m.unsynced {
		update.target = copies.copyInode(update.target)
		update.from.directory, update.to.directory = copies.copyInode(update.from.directory), copies.copyInode(update.to.directory)
		clone.unsynced = append(clone.unsynced, update)
	}
	return clone
}

// inodeCopies maps each inode of a disk to that of its clone.
type inodeCopies map[*inode]*inode

func (c inodeCopies) copyInode(original *inode) *inode {
	if node, isCopied := c[original]; isCopied {
		return node
	}
	node := &inode{
		entries: maps.Clone(original.entries), syncedEntries: maps.Clone(original.syncedEntries),
		current: original.current.takeSnapshot(), synced: original.synced.takeSnapshot(),
		unreportedError: original.unreportedError, hasFailedWriteBack: original.hasFailedWriteBack,
	}
	c[original] = node
	for _, entries := range []map[string]*inode{node.entries, node.syncedEntries} {
		for name, child := range entries {
			entries[name] = c.copyInode(child)
		}
	}
	return node
}

// Crash is a power loss. It keeps what is synced and a random subset of the other sectors and directory updates, and closes all files.
// Stop the disk's users first, or crash a Clone.
func (m *Memory) Crash() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	random := m.scheduler.Random()
	m.crashCount++
	m.dropDirectoryUpdates(random)
	m.root.visitTree(".", func(_ string, node *inode) {
		node.entries = maps.Clone(node.syncedEntries)
		node.tearContent(random)
	})
}

// pickSurvivalRate makes the loss of everything and the loss of nothing as likely as the mixtures.
func pickSurvivalRate(random *rand.Rand) float64 {
	return []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
}

// dropDirectoryUpdates keeps an update only if it keeps every earlier one of the same inode or name.
func (m *Memory) dropDirectoryUpdates(random *rand.Rand) {
	survivalRate := pickSurvivalRate(random)
	isLost := map[any]bool{}
	for _, update := range m.unsynced {
		if !isLost[update.target] && !isLost[update.from] && !isLost[update.to] && random.Float64() < survivalRate {
			update.makeDurable()
			continue
		}
		isLost[update.target], isLost[update.from], isLost[update.to] = true, true, true
		delete(isLost, directoryEntry{})
	}
	m.unsynced = nil
}

func (n *inode) tearContent(random *rand.Rand) {
	n.evictPages(&n.current, random, 1)
	n.unreportedError, n.hasFailedWriteBack = nil, false
	survivalRate := pickSurvivalRate(random)
	size := n.synced.size
	if random.Float64() < survivalRate {
		size = n.current.size
		if growth := n.current.size - n.synced.size; growth > 0 && survivalRate < 1 && random.IntN(2) == 0 {
			size = max(n.synced.size, (n.synced.size+random.Int64N(growth))/SectorSize*SectorSize)
		}
	}
	torn := n.synced.takeSnapshot()
	torn.setSize(max(size, n.synced.size, n.current.size))
	for index := range int64(len(n.current.blocks)) {
		newBlock := n.current.getBlock(index)
		switch {
		case newBlock == torn.getBlock(index):
		case newBlock == &zeroBlock:
			if random.Float64() < survivalRate {
				torn.freeBlocks(index, index+1)
			}
		default:
			for offset := 0; offset < BlockSize; offset += SectorSize {
				if random.Float64() < survivalRate {
					copy(torn.getWritableBlock(index)[offset:], newBlock[offset:offset+SectorSize])
				}
			}
		}
	}
	torn.setSize(size)
	n.synced = torn.takeSnapshot()
	n.current = torn
}
