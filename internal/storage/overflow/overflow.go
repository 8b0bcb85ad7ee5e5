// Package overflow keeps hot tables in the bucket for a node whose disk has no space for them. Each object holds one or more tables of one node.
package overflow

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

const (
	readTimeout = 10 * time.Second
	nameFormat  = "%d-%x"

	minTargetFileSize = 1 << 20
	maxTargetFileSize = 32 << 20
)

// GetPrefix returns the prefix of the names of a cluster's overflow objects.
func GetPrefix(clusterID keyspace.ClusterID) string { return clusterID.String() + "/overflow/" }

func formatName(clusterID keyspace.ClusterID, nodeID keyspace.NodeID, fileID engine.FileID) string {
	return GetPrefix(clusterID) + fmt.Sprintf(nameFormat, uint64(nodeID), uint64(fileID))
}

// ParseName returns the node and the file ID of an overflow object, and false for any other name.
func ParseName(clusterID keyspace.ClusterID, name string) (nodeID keyspace.NodeID, fileID engine.FileID, isValid bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(name, GetPrefix(clusterID)), nameFormat, &nodeID, &fileID)
	return nodeID, fileID, err == nil && fileID.IsOverflow() && name == formatName(clusterID, nodeID, fileID)
}

// Store implements engine.OverflowStore for one node.
type Store struct {
	ClusterID   keyspace.ClusterID
	NodeID      keyspace.NodeID
	Objects     *objstore.Client
	Scheduler   sched.Scheduler
	MemoryLimit int64
}

// GetTargetFileSize implements engine.OverflowStore.
func (s *Store) GetTargetFileSize() int64 {
	return min(max(s.MemoryLimit/128, minTargetFileSize), maxTargetFileSize)
}

// PutFile implements engine.OverflowStore.
func (s *Store) PutFile(id engine.FileID, data []byte) error {
	return s.Objects.PutVerified(objstore.PriorityUpload, formatName(s.ClusterID, s.NodeID, id), encodePages(data), time.Time{})
}

// ReadFile implements engine.OverflowStore.
func (s *Store) ReadFile(id engine.FileID, buffer []byte, offset int64, isBackground bool) error {
	request := objstore.ReadRequest{Priority: objstore.PriorityRead, Name: formatName(s.ClusterID, s.NodeID, id)}
	deadline := s.Scheduler.Now().Add(readTimeout)
	if isBackground {
		request.Priority, deadline = objstore.PriorityUpload, time.Time{}
	}
	request.Offset, request.Length = findPages(offset, int64(len(buffer)))
	verifyPages := func(pages []byte) error { return decodePages(buffer, pages, offset%payloadSize) }
	_, err := s.Objects.Read(request, verifyPages, deadline)
	if errors.Is(err, codec.ErrCorrupt) {
		// The verdict discards a replica, and only for a whole object can the client rule out corrupt transfers.
		whole := objstore.ReadRequest{Priority: request.Priority, Name: request.Name, Length: -1}
		verifyWhole := func(data []byte) error {
			if end := request.Offset + request.Length; end <= int64(len(data)) {
				return verifyPages(data[request.Offset:end])
			}
			return objstore.ErrTruncated
		}
		_, err = s.Objects.Read(whole, verifyWhole, deadline)
	}
	if objstore.IsDamage(err) {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return err
}
