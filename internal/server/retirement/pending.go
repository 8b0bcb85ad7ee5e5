// Package retirement disposes of the files of a node ID that must not be used again, and keeps invariant I15: they are
// set aside only once their cluster has a majority without them, and deleted only once it has replaced them.
package retirement

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	// markerName is the file that forbids a data directory its node ID. It has two lines: the name of the subdirectory
	// of retiredDirectory that will receive the files, and the reason.
	markerName       = "RETIRED"
	retiredDirectory = "retired"
)

// EntryNames lists the entries of the data directory that this package writes.
var EntryNames = []string{markerName, retiredDirectory, ownerFileName, RollbackFileName}

// Pending is a retirement whose files are still in the data directory itself.
type Pending struct {
	Owner       Owner
	Reason      string
	destination string
}

// BeginRetirement durably forbids the data directory its node ID. name must be unique among its retirements.
func BeginRetirement(disk vfs.FS, name string, reason error) error {
	return vfs.ReplaceFile(disk, markerName, []byte(name+"\n"+reason.Error()))
}

// FindPending returns nil unless the data directory has an unfinished retirement.
func FindPending(disk vfs.FS) (*Pending, error) {
	marker, err := vfs.ReadFile(disk, markerName)
	if errors.Is(err, fs.ErrNotExist) {
		// An earlier process may have removed the marker and failed to sync. It must not reappear beside new files.
		return nil, disk.SyncDirectory(".")
	} else if err != nil {
		return nil, err
	}
	name, reason, _ := strings.Cut(string(marker), "\n")
	owner, err := readOwner(disk, ".")
	return &Pending{Owner: owner, Reason: reason, destination: path.Join(retiredDirectory, path.Base(name))}, err
}

// CheckMajorities returns nil if status proves that each range of the owner works without it.
// For an unknown owner, that is every range.
func CheckMajorities(status *admin.Status, owner Owner) error {
	isOwnerKnown := owner != Owner{}
	if isOwnerKnown && status.State.ClusterID != owner.ClusterID {
		return fmt.Errorf("the nodes that answer are in cluster %s, not %s", status.State.ClusterID, owner.ClusterID)
	}
	ranges, isComplete := status.ListAllRanges()
	if !isComplete {
		return errors.New("some ranges have no replica on a node that answers")
	}
	isLive := map[keyspace.NodeID]bool{}
	for _, node := range status.Nodes {
		isLive[node.ID] = node.IsLive && !node.Load.IsRolledBack
	}
	for _, info := range ranges {
		_, isMember := info.Descriptor.FindReplicaOnNode(owner.NodeID)
		hasQuorum := info.Descriptor.HasQuorum(func(member keyspace.Replica) bool { return isLive[member.NodeID] })
		if (isMember || !isOwnerKnown) && (info.Leader == 0 || !hasQuorum) {
			return fmt.Errorf("range %d, on nodes %v, has no working majority", info.Descriptor.ID, info.ListVoters())
		}
	}
	return nil
}

// SetAsideFiles moves the node's directories under retired/. The marker goes last, so a crash only repeats the work.
func (p *Pending) SetAsideFiles(disk vfs.FS, directories []string) error {
	if err := disk.CreateDirectory(p.destination); err != nil {
		return err
	}
	for _, name := range slices.Concat(directories, []string{ownerFileName}) {
		if err := disk.Rename(name, path.Join(p.destination, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(disk.SyncDirectory(p.destination), disk.SyncDirectory(".")); err != nil {
		return err
	}
	return errors.Join(disk.Remove(markerName), disk.SyncDirectory("."))
}
