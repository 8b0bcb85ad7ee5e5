package vfs

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// defaultCapacity is the size of a Memory whose Faults set none.
const defaultCapacity = 1 << 40

var (
	errIsDirectory = errors.New("is a directory")
	errNotEmpty    = errors.New("directory not empty")
)

// Memory is an FS for tests and simulations. It tracks what is synced, so that Crash can lose the rest.
type Memory struct {
	scheduler sched.Scheduler

	mutex           sync.Mutex
	root            *inode
	unsynced        []directoryUpdate // oldest first
	crashCount      int
	lastInodeNumber uint64
	faults          Faults
	stallWaiters    []sched.Signal
}

// inode is a file or, if entries is not nil, a directory.
type inode struct {
	entries, syncedEntries map[string]*inode
	current, synced        content
	// number is assigned by the first getStatus.
	number uint64
	// unreportedError is a failure of write-back that the next sync returns.
	unreportedError    error
	hasFailedWriteBack bool
	// speculativeEnd is the offset up to which XFS would have allocated blocks. It takes none of Faults.Capacity.
	speculativeEnd int64
}

// directoryEntry is a name in a directory.
type directoryEntry struct {
	directory *inode
	name      string
}

// directoryUpdate atomically moves target from one entry to another. from is zero for a creation and to is zero for a removal.
type directoryUpdate struct {
	target   *inode
	from, to directoryEntry
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

// NewMemory returns an empty disk without faults or latency. It outlives the processes that use it.
func NewMemory(scheduler sched.Scheduler) *Memory {
	return &Memory{scheduler: scheduler, root: newDirectory()}
}

func splitPath(name string) []string {
	if name = path.Clean(name); name == "." {
		return nil
	}
	return strings.Split(name, "/")
}

// findInode returns nil for a missing name.
func (m *Memory) findInode(name string) *inode {
	node := m.root
	for _, part := range splitPath(name) {
		if node = node.entries[part]; node == nil {
			return nil
		}
	}
	return node
}

func (m *Memory) findDirectory(name string) (*inode, error) {
	if node := m.findInode(name); node != nil && node.entries != nil {
		return node, nil
	}
	return nil, fs.ErrNotExist
}

// findEntry returns the entry for name and its inode, which is nil if only the parent directory exists.
func (m *Memory) findEntry(name string) (directoryEntry, *inode, error) {
	name = path.Clean(name)
	directory, err := m.findDirectory(path.Dir(name))
	if err != nil {
		return directoryEntry{}, nil, err
	}
	return directoryEntry{directory, path.Base(name)}, directory.entries[path.Base(name)], nil
}

func (m *Memory) updateDirectory(update directoryUpdate) {
	if update.from.directory != nil {
		delete(update.from.directory.entries, update.from.name)
	}
	if update.to.directory != nil {
		update.to.directory.entries[update.to.name] = update.target
	}
	m.unsynced = append(m.unsynced, update)
}

func (u directoryUpdate) makeDurable() {
	if u.from.directory != nil {
		delete(u.from.directory.syncedEntries, u.from.name)
	}
	if u.to.directory != nil {
		u.to.directory.syncedEntries[u.to.name] = u.target
	}
}

// syncEntries makes the updates of directory durable, with the earlier ones of any directory that a rename connects to it.
func (m *Memory) syncEntries(directory *inode) {
	isSynced := map[*inode]bool{directory: true}
	var durable, remaining []directoryUpdate
	for _, update := range slices.Backward(m.unsynced) {
		if !isSynced[update.from.directory] && !isSynced[update.to.directory] {
			remaining = append(remaining, update)
			continue
		}
		durable = append(durable, update)
		isSynced[update.from.directory], isSynced[update.to.directory] = true, true
		delete(isSynced, nil)
	}
	for _, update := range slices.Backward(durable) {
		update.makeDurable()
	}
	slices.Reverse(remaining)
	m.unsynced = remaining
}

func (m *Memory) openFile(operation Operation, name string) (File, error) {
	var file File
	err := m.runOperation(operation, name, func() error {
		entry, node, err := m.findEntry(name)
		switch {
		case err != nil:
			return err
		case node == nil && operation == OperationOpen:
			return fs.ErrNotExist
		case node == nil:
			node = &inode{}
			m.updateDirectory(directoryUpdate{target: node, to: entry})
		case node.entries != nil:
			return errIsDirectory
		case operation == OperationCreate:
			node.current.setSize(0)
		}
		file = &memoryFile{disk: m, name: name, inode: node, crashCount: m.crashCount}
		return nil
	})
	return file, err
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) { return m.openFile(OperationCreate, name) }

// Open implements FS.
func (m *Memory) Open(name string) (File, error) { return m.openFile(OperationOpen, name) }

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	return m.runOperation(OperationRemove, name, func() error {
		entry, node, _ := m.findEntry(name)
		if node == nil {
			return fs.ErrNotExist
		}
		if len(node.entries) > 0 {
			return errNotEmpty
		}
		m.updateDirectory(directoryUpdate{target: node, from: entry})
		return nil
	})
}

// RemoveAll implements FS. As on a real disk, a crash can leave a part of a directory's contents.
func (m *Memory) RemoveAll(name string) error {
	return m.runOperation(OperationRemove, name, func() error {
		if entry, node, _ := m.findEntry(name); node != nil {
			m.removeTree(entry, node)
		}
		return nil
	})
}

func (m *Memory) removeTree(entry directoryEntry, node *inode) {
	for _, name := range slices.Sorted(maps.Keys(node.entries)) {
		m.removeTree(directoryEntry{node, name}, node.entries[name])
	}
	m.updateDirectory(directoryUpdate{target: node, from: entry})
}

// Rename implements FS.
func (m *Memory) Rename(oldName, newName string) error {
	return m.runOperation(OperationRename, oldName, func() error {
		from, node, _ := m.findEntry(oldName)
		to, replaced, err := m.findEntry(newName)
		if node == nil || err != nil {
			return fs.ErrNotExist
		}
		if replaced != nil && (replaced.entries != nil || node.entries != nil) {
			return fs.ErrExist
		}
		m.updateDirectory(directoryUpdate{target: node, from: from, to: to})
		return nil
	})
}

// Link implements FS.
func (m *Memory) Link(oldName, newName string) error {
	return m.runOperation(OperationLink, newName, func() error {
		_, node, _ := m.findEntry(oldName)
		to, existing, err := m.findEntry(newName)
		switch {
		case node == nil || err != nil:
			return fs.ErrNotExist
		case existing != nil:
			return fs.ErrExist
		case node.entries != nil:
			return errIsDirectory
		}
		m.updateDirectory(directoryUpdate{target: node, to: to})
		return nil
	})
}

// CreateDirectory implements FS.
func (m *Memory) CreateDirectory(name string) error {
	err := m.runOperation(OperationCreate, name, func() error {
		directory := m.root
		for _, part := range splitPath(name) {
			if directory.entries[part] == nil {
				m.updateDirectory(directoryUpdate{target: newDirectory(), to: directoryEntry{directory, part}})
			}
			if directory = directory.entries[part]; directory.entries == nil {
				return fs.ErrExist
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return syncParents(m, name)
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(name string) (names []string, err error) {
	err = m.runOperation(OperationRead, name, func() error {
		directory, err := m.findDirectory(name)
		if err == nil {
			names = slices.Sorted(maps.Keys(directory.entries))
		}
		return err
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(name string) error {
	return m.runOperation(OperationSync, name, func() error {
		directory, err := m.findDirectory(name)
		if err == nil {
			// The file system's journal keeps the updates, so they stay visible and unsynced.
			err = m.drawWriteBackError()
		}
		if err == nil {
			m.syncEntries(directory)
		}
		return err
	})
}

// GetFileStatus implements FS.
func (m *Memory) GetFileStatus(name string) (status FileStatus, err error) {
	err = m.runOperation(OperationRead, name, func() error {
		node := m.findInode(name)
		if node == nil {
			return fs.ErrNotExist
		}
		status = m.getStatus(node)
		return nil
	})
	return status, err
}

func (m *Memory) getStatus(node *inode) FileStatus {
	if node.number == 0 {
		m.lastInodeNumber++
		node.number = m.lastInodeNumber
	}
	return FileStatus{InodeNumber: node.number, Size: node.current.size}
}

// GetSpace implements FS.
func (m *Memory) GetSpace() (totalBytes, freeBytes int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getCapacity(), max(m.getCapacity()-m.root.countAllocatedBytes(), 0), nil
}

func (m *Memory) getCapacity() int64 {
	if m.faults.Capacity == 0 {
		return defaultCapacity
	}
	return m.faults.Capacity
}

// GetAllocatedBytes returns the size of the blocks of all files that have a name.
func (m *Memory) GetAllocatedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.root.countAllocatedBytes()
}

func (n *inode) countAllocatedBytes() int64 { return n.countNewBytes(map[*inode]bool{}) }

// countNewBytes omits the inodes in isCounted and adds the others to it, since a file can have several names.
func (n *inode) countNewBytes(isCounted map[*inode]bool) int64 {
	if isCounted[n] {
		return 0
	}
	isCounted[n] = true
	total := n.current.blockCount * BlockSize
	for _, child := range n.entries {
		total += child.countNewBytes(isCounted)
	}
	return total
}

// FileInfo describes a file of a Memory.
type FileInfo struct {
	Name string
	// AllocatedBytes counts whole blocks and leaves out holes.
	Size, AllocatedBytes int64
	// SpeculativeBytes is what XFS would hold beyond the end of the file while that stays open.
	SpeculativeBytes int64
}

// ListFiles returns the files of all directories in a fixed order, each under its first name. No fault applies to it.
func (m *Memory) ListFiles() []FileInfo {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var files []FileInfo
	isListed := map[*inode]bool{}
	m.root.visitTree(".", func(name string, node *inode) {
		if node.entries == nil && !isListed[node] {
			isListed[node] = true
			files = append(files, FileInfo{
				Name: name, Size: node.current.size, AllocatedBytes: node.countAllocatedBytes(),
				SpeculativeBytes: max(node.speculativeEnd-node.current.size, 0),
			})
		}
	})
	return files
}

// visitTree calls visit for n and then for its descendants in name order. visit may replace the entries of its argument.
func (n *inode) visitTree(name string, visit func(name string, node *inode)) {
	visit(name, n)
	for _, childName := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[childName].visitTree(path.Join(name, childName), visit)
	}
}
