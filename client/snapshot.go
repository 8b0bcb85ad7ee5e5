package client

import (
	"context"
	"iter"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// SnapshotOptions describes a snapshot to create.
type SnapshotOptions struct {
	// TTL is the time after which the snapshot is deleted, from 1 s to 100 years.
	TTL time.Duration
	// Prefix limits the snapshot to the keys that start with it.
	Prefix []byte
}

// SnapshotInfo describes a named snapshot.
type SnapshotInfo struct {
	Name                   string
	Prefix                 []byte
	CreateTime, ExpireTime time.Time
	// Bytes estimates its stored size. RetainedBytes is that of its objects that no range referenced in the last collection cycle.
	Bytes, RetainedBytes int64
}

func newSnapshotInfo(d snapshotmeta.Descriptor) SnapshotInfo {
	return SnapshotInfo{d.Name, []byte(d.Prefix), time.Unix(0, d.CreateTime), time.Unix(0, d.ExpireTime), d.Bytes, d.RetainedBytes}
}

// CreateSnapshot records one instant of the call. It repeats its attempts until one succeeds or ctx ends.
// A name that is in use is ErrInvalidArgument.
func (c *Client) CreateSnapshot(ctx context.Context, name string, options SnapshotOptions) (SnapshotInfo, error) {
	request := snapshotapi.CreateOptions{Name: name, Prefix: keyspace.Key(options.Prefix), TTL: options.TTL}
	descriptor, err := rpc.NewSnapshotClient(ctx, c.router).CreateSnapshot(request, nil)
	if err != nil {
		return SnapshotInfo{}, convertError(ctx, err)
	}
	return newSnapshotInfo(descriptor), nil
}

// ListSnapshots returns the snapshots, oldest first.
func (c *Client) ListSnapshots(ctx context.Context) (infos []SnapshotInfo, _ error) {
	descriptors, err := rpc.NewSnapshotClient(ctx, c.router).ListSnapshots()
	for _, descriptor := range descriptors {
		infos = append(infos, newSnapshotInfo(descriptor))
	}
	return infos, convertError(ctx, err)
}

// DeleteSnapshot returns ErrNotFound if no snapshot has the name.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	err := rpc.NewSnapshotClient(ctx, c.router).DeleteSnapshot(name)
	if kv.GetStatus(err) == kv.StatusNotFound {
		return ErrNotFound
	}
	return convertError(ctx, err)
}

// Snapshot reads a named snapshot through any node. It is safe for concurrent use.
// A read outside its prefix, or after its deletion, is ErrInvalidArgument and never ErrNotFound.
type Snapshot struct {
	client *Client
	handle snapshotapi.Handle
}

// OpenSnapshot returns ErrInvalidArgument if no snapshot has the name.
func (c *Client) OpenSnapshot(ctx context.Context, name string) (*Snapshot, error) {
	handle, err := rpc.NewSnapshotClient(ctx, c.router).OpenSnapshot(name)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	return &Snapshot{c, handle}, nil
}

func (s *Snapshot) executeRequest(ctx context.Context, request kv.Request) kv.Response {
	return rpc.NewSnapshotClient(ctx, s.client.router).ExecuteRead(s.handle, request)
}

// Get is Client.Get at the snapshot's instant.
func (s *Snapshot) Get(ctx context.Context, key []byte) ([]byte, error) {
	response := s.executeRequest(ctx, kv.Request{Kind: kv.KindGet, Key: key})
	return convertGetResponse(ctx, &response)
}

// Scan is Client.Scan at the snapshot's instant.
func (s *Snapshot) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Entry, error] {
	return scanEntries(ctx, options, s.executeRequest)
}
