package export

import (
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyselect"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// Source reads one snapshot, as bulkread.Reader does. It is thread-safe.
type Source interface {
	GetDescriptor() snapshotmeta.Descriptor
	ListPartitions(span keyspace.Span) ([]snapshotmeta.Partition, keygroup.Rules, error)
	ScanSelection(selection keyselect.Selection, checkCancelled func() error, visit func(key, value []byte) error) error
}

type nodeSource struct {
	newClient func() snapshotapi.Client
	handle    snapshotapi.Handle
}

// OpenNodeSource returns a Source that reads through the nodes, under the caller's rights. It calls newClient for each request.
func OpenNodeSource(newClient func() snapshotapi.Client, name string) (Source, error) {
	handle, err := newClient().OpenSnapshot(name)
	return nodeSource{newClient, handle}, err
}

func (s nodeSource) GetDescriptor() snapshotmeta.Descriptor { return s.handle.Descriptor }

func (s nodeSource) ListPartitions(span keyspace.Span) ([]snapshotmeta.Partition, keygroup.Rules, error) {
	response, err := s.newClient().ListPartitions(s.handle, span)
	return response.Partitions, response.KeyGroups, err
}

func (s nodeSource) ScanSelection(selection keyselect.Selection, checkCancelled func() error, visit func(key, value []byte) error) error {
	var cancellation error
	err := snapshotapi.ScanSelection(selection, func(request kv.Request) kv.Response {
		if cancellation = checkCancelled(); cancellation != nil {
			return kv.NewErrorResponse(cancellation)
		}
		return s.newClient().ExecuteRead(s.handle, request)
	}, visit)
	if cancellation != nil {
		return cancellation
	}
	return err
}
