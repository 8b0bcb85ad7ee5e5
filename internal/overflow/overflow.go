// Package overflow keeps hot tables in the bucket for a node whose disk has no space for them. Each table is one object that belongs to one node.
package overflow

import (
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/engine"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
)

const (
	readTimeout = 10 * time.Second
	nameFormat  = "%d-%x"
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
	ClusterID keyspace.ClusterID
	NodeID    keyspace.NodeID
	Objects   *objstore.Client
	Scheduler sched.Scheduler
}

// PutTable implements engine.OverflowStore.
func (s *Store) PutTable(id engine.FileID, data []byte) error {
	return s.Objects.PutVerified(objstore.PriorityUpload, formatName(s.ClusterID, s.NodeID, id), encodePages(data), time.Time{})
}

// ReadTable implements engine.OverflowStore.
func (s *Store) ReadTable(id engine.FileID, tableSize int64, buffer []byte, offset int64) error {
	request := objstore.ReadRequest{Priority: objstore.PriorityRead, Name: formatName(s.ClusterID, s.NodeID, id)}
	request.Offset, request.Length = findPages(tableSize, offset, int64(len(buffer)))
	request.Verify = func(pages []byte) error { return decodePages(buffer, pages, offset%payloadSize) }
	_, err := s.Objects.Read(request, s.Scheduler.Now().Add(readTimeout))
	if objstore.IsDamage(err) {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return err
}
