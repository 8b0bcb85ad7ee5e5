//go:build mount

package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const volatileDiskSize, sectorSize = 640 * mebibyte, 512

// volatileDisk is a FUSE file that backs a loop device. Like a disk with a write cache, it keeps a write only once it is flushed.
type volatileDisk struct {
	fs.Inode
	imagePath, mountPoint string

	mutex            sync.Mutex
	current, durable []byte
	// unflushedOffsets has the start of each sector that was written since the last flush.
	unflushedOffsets []int64
	isPoweredOff     bool
}

func (d *volatileDisk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, volatileDiskSize
	return 0
}

func (d *volatileDisk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (d *volatileDisk) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return fuse.ReadResultData(buffer[:copy(buffer, d.current[offset:])]), 0
}

func (d *volatileDisk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for sectorOffset := offset; sectorOffset < offset+int64(len(data)); sectorOffset += sectorSize {
		d.unflushedOffsets = append(d.unflushedOffsets, sectorOffset)
	}
	return uint32(copy(d.current[offset:], data)), 0
}

func (d *volatileDisk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isPoweredOff {
		return syscall.EIO
	}
	d.flushSectors(1)
	return 0
}

// flushSectors makes the given share of the unflushed sectors durable, and forgets the others. The caller holds the mutex.
func (d *volatileDisk) flushSectors(share float64) {
	for _, offset := range d.unflushedOffsets {
		if rand.Float64() < share {
			copy(d.durable[offset:offset+sectorSize], d.current[offset:])
		}
	}
	d.unflushedOffsets = nil
}

func runSystemCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

func (d *volatileDisk) mountFileSystem() error {
	return runSystemCommand("mount", "-o", "loop", d.imagePath, d.mountPoint)
}

// cutPower keeps a share of the unflushed sectors, and none that is written later.
func (d *volatileDisk) cutPower(keptShare float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.flushSectors(keptShare)
	d.isPoweredOff = true
}

func (d *volatileDisk) restorePower() error {
	if err := runSystemCommand("umount", d.mountPoint); err != nil {
		return err
	}
	d.mutex.Lock()
	copy(d.current, d.durable)
	d.isPoweredOff, d.unflushedOffsets = false, nil
	d.mutex.Unlock()
	return d.mountFileSystem()
}

// moveToVolatileDisk restarts a node on an ext4 file system of its own.
func (c *testCluster) moveToVolatileDisk(node *devcluster.Node) *volatileDisk {
	t, root, imageDirectory := c.t, &fs.Inode{}, c.t.TempDir()
	disk := &volatileDisk{
		imagePath: filepath.Join(imageDirectory, "image"), mountPoint: t.TempDir(),
		current: make([]byte, volatileDiskSize), durable: make([]byte, volatileDiskSize),
	}
	server, err := fs.Mount(imageDirectory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: mebibyte},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
		},
	})
	requireNoError(t, err)
	t.Cleanup(func() { waitUntil(t, server.Unmount) })
	requireNoError(t, runSystemCommand("mkfs.ext4", "-qF", "-m0", "-b4096", "-E", "nodiscard,lazy_itable_init=0", disk.imagePath))
	requireNoError(t, disk.mountFileSystem())
	t.Cleanup(func() {
		node.Kill()
		requireNoError(t, errors.Join(vfs.RemoveVolatile(node.DataDirectory), runSystemCommand("umount", disk.mountPoint)))
	})
	c.moveToMountPoint(node, disk.mountPoint)
	return disk
}

// Killing a process keeps the page cache and the disk's cache, so only this test shows that the syncs are there.
func TestPromisesHoldUnderPowerLoss(t *testing.T) {
	c := startFaultCluster(t)
	disks := map[*devcluster.Node]*volatileDisk{}
	for _, node := range c.Nodes {
		disks[node] = c.moveToVolatileDisk(node)
	}
	cutPower := func(f *faultInjector, _ context.Context) error {
		err := c.WaitUntilReady()
		nodes, others := f.chooseNodes(len(c.Nodes))
		if f.random.IntN(2) == 0 {
			nodes = slices.Concat(nodes, others)
		}
		// A node that saw a flush fail would exit by itself.
		err = errors.Join(err, visitNodes(nodes, (*devcluster.Node).Pause))
		for _, node := range nodes {
			disks[node].cutPower([]float64{0, 0, 0.5, 0.99}[f.random.IntN(4)])
		}
		c.killNodes(nodes...)
		formerIDs := c.listNodeIDs()
		err = errors.Join(err, visitNodes(nodes, func(node *devcluster.Node) error {
			return errors.Join(disks[node].restorePower(), vfs.RemoveVolatile(node.DataDirectory), node.Start())
		}), c.WaitUntilReady())
		if nodeIDs := c.listNodeIDs(); !slices.Equal(nodeIDs, formerIDs) {
			err = errors.Join(err, fmt.Errorf("the nodes have the IDs %v, expected %v: one found its disk damaged", nodeIDs, formerIDs))
		}
		return err
	}
	injector := newFaultInjector(c, *faultReplicaCount, *faultSeed, "")
	injector.faults = []fault{{name: "cut the power", inject: cutPower}}
	injector.runChecker(nil)
}

func (c *testCluster) listNodeIDs() (nodeIDs []keyspace.NodeID) {
	for _, node := range c.Nodes {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}
