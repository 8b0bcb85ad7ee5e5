package retirement

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// Archive holds the files that one retirement has set aside.
type Archive struct {
	Directory string
	Owner     Owner
}

// ListArchives returns the archives in a data directory.
func ListArchives(disk vfs.FS) (archives []Archive, _ error) {
	names, err := disk.ListDirectory(retiredDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		archive := Archive{Directory: path.Join(retiredDirectory, name)}
		if archive.Owner, err = readOwner(disk, archive.Directory); err != nil {
			return nil, err
		}
		archives = append(archives, archive)
	}
	return archives, nil
}

// IsFullyReplicated reports whether every range has a leader, and all its replicas on confirmed nodes that answer,
// and the bucket has lost no object.
// A retired node ID never answers. A split or merge may have given its keys to any range, so all ranges count.
func IsFullyReplicated(status *admin.Status) bool {
	isUsable := map[keyspace.NodeID]bool{}
	for _, node := range status.Nodes {
		isUsable[node.ID] = node.IsLive && !node.Load.IsUnconfirmed
	}
	ranges, isComplete := status.ListAllRanges()
	isUnusable := func(id keyspace.NodeID) bool { return !isUsable[id] }
	needsRepair := func(info admin.RangeInfo) bool {
		return info.Leader == 0 || slices.ContainsFunc(info.ListVoters(), isUnusable)
	}
	// The retired tables may be the last copies of a lost object's keys.
	hasLostObjects := status.State.HasDamagedObjects()
	return isComplete && !hasLostObjects && status.UnderReplicatedCount == 0 && !slices.ContainsFunc(ranges, needsRepair)
}

// DeleteFiles deletes the archive, which has the given directories, and retired/ with the last archive.
func (a Archive) DeleteFiles(disk vfs.FS, directories []string) error {
	for _, name := range directories {
		if err := disk.RemoveAll(path.Join(a.Directory, name)); err != nil {
			return err
		}
	}
	// The owner goes last, because files without one are never deleted.
	if err := disk.SyncDirectory(a.Directory); err != nil {
		return err
	}
	if names, err := disk.ListDirectory(retiredDirectory); err == nil && len(names) == 1 {
		return disk.RemoveAll(retiredDirectory)
	}
	return disk.RemoveAll(a.Directory)
}
