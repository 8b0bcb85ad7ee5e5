// Package direct reads named snapshots straight from the bucket. It contacts no node, so it needs credentials that can
// read the bucket, and the rights of tierkv's users do not apply.
//
// Its errors match client.ErrNotFound, client.ErrInvalidArgument or client.ErrUnavailable.
package direct

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/tiering/bulkread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

// entryChunkSize is the size of the allocations that entries share.
const entryChunkSize = 32 << 10

// Config locates the cluster's bucket, as the --s3 flags of its nodes do.
type Config struct {
	// Endpoint is the URL of an S3-compatible server, or empty for Amazon S3.
	Endpoint, Bucket, Region string
	// UsePathStyle puts the bucket in the URL's path instead of its host name.
	UsePathStyle                       bool
	AccessKey, SecretKey, SessionToken string
	// UseDefaultCredentials selects the AWS SDK's credential chain instead of static keys.
	UseDefaultCredentials bool
	// CAPath, if set, names a PEM file whose certificates replace the system's authorities.
	CAPath string
	// ClusterID is that of the snapshot's creator. It is needed only if clusters in one bucket use the same snapshot name.
	ClusterID string
}

// Snapshot is safe for concurrent use, and need not be closed. It does not keep the snapshot alive: once that is deleted
// and collected, reads fail with client.ErrInvalidArgument.
type Snapshot struct{ reader *bulkread.Reader }

// OpenSnapshot returns client.ErrInvalidArgument if the bucket has no snapshot with the name.
func OpenSnapshot(ctx context.Context, config Config, name string) (*Snapshot, error) {
	scheduler := sched.NewPermanent()
	bucket, err := objstore.OpenBucket(scheduler, objstore.S3Config{
		Endpoint: config.Endpoint, Bucket: config.Bucket, Region: config.Region, UsePathStyle: config.UsePathStyle, CAPath: config.CAPath,
		AccessKey: config.AccessKey, SecretKey: config.SecretKey, SessionToken: config.SessionToken, UseDefaultCredentials: config.UseDefaultCredentials,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	}
	store := snapshotstore.Store{Objects: objstore.NewClient(bucket, scheduler, nil, objstore.ClientOptions{}), Scheduler: scheduler}
	return runCancellable(ctx, func() (*Snapshot, error) {
		reader, err := bulkread.Open(store, name, config.ClusterID)
		return &Snapshot{reader}, err
	})
}

// runCancellable abandons run once ctx ends.
func runCancellable[Result any](ctx context.Context, run func() (Result, error)) (none Result, _ error) {
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return none, convertError(err)
		}
		return result, nil
	case <-ctx.Done():
		return none, convertError(ctx.Err())
	}
}

func convertError(err error) error {
	if kv.GetStatus(err) == kv.StatusInvalid || errors.Is(err, objstore.ErrMisconfigured) {
		return fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	}
	return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
}

// GetInfo describes the snapshot, without RetainedBytes.
func (s *Snapshot) GetInfo() client.SnapshotInfo {
	d := s.reader.GetDescriptor()
	return client.SnapshotInfo{Name: d.Name, Prefix: []byte(d.Prefix), CreateTime: time.Unix(0, d.CreateTime), ExpireTime: time.Unix(0, d.ExpireTime), Bytes: d.Bytes}
}

// Span is the keys from Start on and before End. An empty End means no bound.
type Span struct{ Start, End []byte }

// NewPrefixSpan returns the keys that start with prefix.
func NewPrefixSpan(prefix []byte) Span { return newSpan(keyspace.NewPrefixSpan(keyspace.Key(prefix))) }

func newSpan(span keyspace.Span) Span { return Span{[]byte(span.Start), []byte(span.End)} }

func convertSpans(spans ...Span) (converted []keyspace.Span) {
	for _, span := range spans {
		converted = append(converted, keyspace.Span{Start: keyspace.Key(span.Start), End: keyspace.Key(span.End)})
	}
	return converted
}

// ScanOptions selects the keys of a scan.
type ScanOptions struct {
	// Spans may overlap and come in any order. Without any, the scan reads the whole snapshot.
	// A span with no key of the snapshot's prefix is an error.
	Spans []Span
	// GroupSpans, unless it is empty, keeps only the keys whose rest after the prefix of their key group is in one of these.
	// With the groups "m/0042/00001337/", the prefix span of "h/202701" selects one month of every meter.
	GroupSpans []Span
	// GroupComponents, unless it is zero, replaces the key group rules that the cluster had at the snapshot's creation:
	// a group is then the keys that share this many leading parts that end with a slash.
	GroupComponents int
}

var errStopped = errors.New("the caller has ended the scan")

// Scan yields each selected entry once, in ascending order, and at most one error, which ends it. It uses one core, and
// reads ahead by up to 8 MiB for each run. Entries stay valid, but share allocations of 32 KiB.
func (s *Snapshot) Scan(ctx context.Context, options ScanOptions) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		query := snapshotmeta.Query{Spans: convertSpans(options.Spans...), GroupSpans: convertSpans(options.GroupSpans...), GroupComponentCount: options.GroupComponents}
		selection, err := query.SelectKeys(s.reader.GetDescriptor(), s.reader.GetKeyGroups())
		var chunk []byte
		if err == nil {
			err = s.reader.ScanSelection(selection, ctx.Err, func(key, value []byte) error {
				if size := len(key) + len(value); size > cap(chunk) {
					chunk = make([]byte, 0, max(size, entryChunkSize))
				}
				data := append(append(chunk, key...), value...)
				if chunk = data[len(data):]; !yield(client.Entry{Key: data[:len(key):len(key)], Value: data[len(key):len(data):len(data)]}, nil) {
					return errStopped
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(client.Entry{}, convertError(err))
		}
	}
}

// Get returns client.ErrNotFound if the key has no value. One Scan of many spans costs far fewer requests than many calls of Get.
func (s *Snapshot) Get(ctx context.Context, key []byte) ([]byte, error) {
	if err := (&kv.Request{Kind: kv.KindGet, Key: key}).Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrInvalidArgument, err)
	}
	for entry, err := range s.Scan(ctx, ScanOptions{Spans: []Span{{key, append(key[:len(key):len(key)], 0)}}}) {
		return bytes.Clone(entry.Value), err
	}
	return nil, client.ErrNotFound
}

// ListPartitions divides the snapshot's part of span into adjacent spans of similar stored size, for concurrent scans.
// Every process gets the same result. A boundary divides no key group, unless a range's boundary did.
func (s *Snapshot) ListPartitions(ctx context.Context, span Span) ([]Span, error) {
	return runCancellable(ctx, func() (spans []Span, _ error) {
		partitions, _, err := s.reader.ListPartitions(convertSpans(span)[0])
		for _, partition := range partitions {
			spans = append(spans, newSpan(partition.Span))
		}
		return spans, err
	})
}
