package retirement

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

const (
	ownerFileName      = "OWNER"
	ownerFormatVersion = 1
	// ownerBodySize covers the version, the cluster ID and the node ID. The checksum follows.
	ownerBodySize = 1 + len(keyspace.ClusterID{}) + 4
)

// Owner is the node that wrote a directory. It has its own file, because corrupt checkpoints cause a retirement.
// The zero Owner is unknown.
type Owner struct {
	ClusterID keyspace.ClusterID
	NodeID    keyspace.NodeID
}

// RecordOwner durably names the owner of the data directory.
func RecordOwner(disk vfs.FS, owner Owner) error {
	if recorded, err := readOwner(disk, "."); err != nil || recorded == owner {
		return err
	}
	return vfs.ReplaceFile(disk, ownerFileName, encodeOwner(owner))
}

// HasOwner reports whether the data directory has an intact record of its owner.
func HasOwner(disk vfs.FS) bool {
	owner, err := readOwner(disk, ".")
	return err == nil && owner != Owner{}
}

// readOwner returns the zero Owner if the file is missing or corrupt.
func readOwner(disk vfs.FS, directory string) (Owner, error) {
	var owner Owner
	data, err := vfs.ReadFile(disk, path.Join(directory, ownerFileName))
	if err == nil {
		owner, err = decodeOwner(data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, codec.ErrCorrupt) {
		return Owner{}, nil
	}
	return owner, err
}

func encodeOwner(owner Owner) []byte {
	data := append([]byte{ownerFormatVersion}, owner.ClusterID[:]...)
	data = binary.LittleEndian.AppendUint32(data, uint32(owner.NodeID))
	return binary.LittleEndian.AppendUint32(data, codec.ComputeChecksum(data))
}

func decodeOwner(data []byte) (owner Owner, err error) {
	if len(data) != ownerBodySize+4 ||
		binary.LittleEndian.Uint32(data[ownerBodySize:]) != codec.ComputeChecksum(data[:ownerBodySize]) {
		return owner, fmt.Errorf("%w: the file %s has a wrong size or checksum", codec.ErrCorrupt, ownerFileName)
	}
	if err := version.CheckFormat("the file "+ownerFileName, int(data[0]), ownerFormatVersion); err != nil {
		return owner, err
	}
	copy(owner.ClusterID[:], data[1:])
	owner.NodeID = keyspace.NodeID(binary.LittleEndian.Uint32(data[ownerBodySize-4:]))
	return owner, nil
}
