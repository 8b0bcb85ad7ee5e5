package bench

import (
	"context"
	"iter"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// Store is the system under test. Tests substitute stores with known defects.
type Store interface {
	// NewWriter, Get, Scan and PlanPartitions behave like the methods of client.Client.
	NewWriter(options client.WriterOptions) Writer
	Get(ctx context.Context, key []byte) ([]byte, error)
	Scan(ctx context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error]
	PlanPartitions(ctx context.Context, prefix []byte, count int, zones ...string) (client.PartitionMap, error)

	// SplitAt makes each of the sorted keys a range boundary.
	SplitAt(ctx context.Context, keys []keyspace.Key) error
	// MergeAt removes the range boundary at key.
	MergeAt(ctx context.Context, key keyspace.Key) error
	// WaitUntilBalanced waits, for a bounded time, until no replica or leader needs to move.
	WaitUntilBalanced(ctx context.Context) error
	// TierSpan uploads the span's data and, if shouldEvict is set, drops its hot copies and cached blocks.
	TierSpan(ctx context.Context, span keyspace.Span, shouldEvict bool) error
	// GetMetrics returns the metrics of the nodes that answer promptly.
	GetMetrics(ctx context.Context) ClusterMetrics
	// GetClientBytes returns the bytes that this process has exchanged with the nodes of each zone.
	GetClientBytes() map[string]int64
	// GetSystemLeader returns the leader of the system range, or zero if it does not answer promptly.
	GetSystemLeader(ctx context.Context) keyspace.NodeID
}

// Writer is the part of client.Writer that the job uses.
type Writer interface {
	Put(ctx context.Context, key, value []byte, tag uint64) error
	Delete(ctx context.Context, key []byte, tag uint64) error
	Flush(ctx context.Context) error
}
