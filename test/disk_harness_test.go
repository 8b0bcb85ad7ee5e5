package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/storage/wal"
)

const (
	mebibyte        = 1 << 20
	bulkConcurrency = 64
	// Sampling at diskSamplingInterval takes a fifth of a test's CPU. A directory below half its limit cannot reach it within slowSamplingInterval.
	diskSamplingInterval = 2 * time.Millisecond
	slowSamplingInterval = 20 * time.Millisecond
	// stableRefusalDuration is how long every write must be refused before a disk counts as full: a flush or a WAL truncation can end a shorter refusal.
	stableRefusalDuration = 2 * time.Second
)

// bulkData is incompressible values under keys that are written once. It remembers the outcome of each write.
type bulkData struct {
	cluster   *testCluster
	prefix    string
	valueSize int

	mutex sync.Mutex
	// outcomes holds the error of each put, by key index.
	outcomes          []error
	acknowledgedBytes int64
	lastSuccessTime   time.Time
}

func (c *testCluster) newBulkData(prefix string, valueSize int) *bulkData {
	return &bulkData{cluster: c, prefix: prefix, valueSize: valueSize}
}

// getKey spreads consecutive indexes over 256 groups.
func (b *bulkData) getKey(keyIndex int) []byte {
	return fmt.Appendf(nil, "%s%02x/%d", b.prefix, keyIndex*157%256, keyIndex)
}

func (b *bulkData) getValue(keyIndex int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(keyIndex))
	copy(seed[8:], b.prefix)
	value := make([]byte, b.valueSize)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return value
}

// splitInto gives the data rangeCount ranges of its own.
func (b *bulkData) splitInto(rangeCount int) {
	b.cluster.t.Helper()
	arguments := []string{"range", "split", b.prefix + "~"}
	for index := range rangeCount {
		arguments = append(arguments, fmt.Sprintf("%s%02x", b.prefix, index*256/rangeCount))
	}
	b.cluster.runCommand(arguments...)
}

func (b *bulkData) putNextKey(ctx context.Context) error {
	b.mutex.Lock()
	keyIndex := len(b.outcomes)
	b.outcomes = append(b.outcomes, nil)
	b.mutex.Unlock()
	err := b.cluster.client.Put(ctx, b.getKey(keyIndex), b.getValue(keyIndex))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.outcomes[keyIndex] = err; err == nil {
		b.acknowledgedBytes, b.lastSuccessTime = b.acknowledgedBytes+int64(b.valueSize), time.Now()
	}
	return err
}

// putUntil writes as fast as it can until isDone, which runs under b.mutex. It fails the test on an error that is none of allowedErrors.
func (b *bulkData) putUntil(isDone func() bool, allowedErrors ...error) {
	b.cluster.t.Helper()
	group, ctx := errgroup.WithContext(newOperationContext(b.cluster.t))
	b.lastSuccessTime = time.Now()
	for range bulkConcurrency {
		group.Go(func() error {
			for {
				if err := b.putNextKey(ctx); err != nil {
					if ctx.Err() != nil || !slices.ContainsFunc(allowedErrors, func(allowed error) bool { return errors.Is(err, allowed) }) {
						return err
					}
					time.Sleep(100 * time.Millisecond)
				}
				b.mutex.Lock()
				isFinished := isDone()
				b.mutex.Unlock()
				if isFinished {
					return nil
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		b.cluster.t.Fatalf("after %d acknowledged bytes: %v", b.acknowledgedBytes, err)
	}
}

// putBytes returns once byteCount more bytes are acknowledged.
func (b *bulkData) putBytes(byteCount int64, allowedErrors ...error) {
	b.cluster.t.Helper()
	targetBytes := b.acknowledgedBytes + byteCount
	b.putUntil(func() bool { return b.acknowledgedBytes >= targetBytes }, allowedErrors...)
}

// putUntilRefused returns once writes end in ErrDiskLimit and none succeeds any more.
func (b *bulkData) putUntilRefused(allowedErrors ...error) {
	b.cluster.t.Helper()
	b.putUntil(func() bool { return time.Since(b.lastSuccessTime) > stableRefusalDuration }, append(allowedErrors, client.ErrDiskLimit)...)
}

// checkKeys reads the keys below endIndex. An acknowledged write must be there and a refused one must not.
func (b *bulkData) checkKeys(endIndex int) {
	b.cluster.t.Helper()
	group, ctx := errgroup.WithContext(newOperationContext(b.cluster.t))
	group.SetLimit(bulkConcurrency)
	for keyIndex, outcome := range b.outcomes[:endIndex] {
		group.Go(func() error {
			value, err := b.cluster.client.Get(ctx, b.getKey(keyIndex))
			mayBePresent := outcome == nil || errors.Is(outcome, client.ErrOutcomeUnknown)
			if err == nil && mayBePresent && bytes.Equal(value, b.getValue(keyIndex)) || outcome != nil && errors.Is(err, client.ErrNotFound) {
				return nil
			}
			return fmt.Errorf("get %q returned %d bytes and error %v, after a put with error %v", b.getKey(keyIndex), len(value), err, outcome) //nolint:errorlint // Either may be nil.
		})
	}
	requireNoError(b.cluster.t, group.Wait())
}

func (b *bulkData) checkAllKeys() {
	b.cluster.t.Helper()
	b.checkKeys(len(b.outcomes))
}

// measureDirectory returns the blocks that the file system has allocated under directory. Files that vanish during the walk count as empty.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		// These directories hold only second names of the logs' files.
		if err == nil && !strings.HasSuffix(filepath.Dir(path), wal.LinkDirectorySuffix) {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return byteCount
}

// enforceDiskLimit samples a node's data directory until the test ends, and fails the test if it ever exceeds limit.
func (c *testCluster) enforceDiskLimit(node *devcluster.Node, limit int64) {
	var peakBytes atomic.Int64
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for c.t.Context().Err() == nil {
			byteCount, interval := measureDirectory(node.DataDirectory), diskSamplingInterval
			if byteCount < limit/2 {
				interval = slowSamplingInterval
			}
			peakBytes.Store(max(peakBytes.Load(), byteCount))
			time.Sleep(interval)
		}
	})
	c.t.Cleanup(func() {
		sampler.Wait()
		c.t.Logf("%s peaked at %.1f%% of its limit of %d MiB", node.Name, 100*float64(peakBytes.Load())/float64(limit), limit/mebibyte)
		if peakBytes.Load() > limit {
			c.t.Errorf("%s allocated %d bytes, above its limit of %d", node.Name, peakBytes.Load(), limit)
		}
	})
}

// requireOnlyErrors fails the test if a failure is none of allowedErrors.
func requireOnlyErrors(t *testing.T, failures []error, allowedErrors ...error) {
	t.Helper()
	for _, err := range failures {
		if !slices.ContainsFunc(allowedErrors, func(allowed error) bool { return errors.Is(err, allowed) }) {
			t.Fatalf("a call failed with %q; %d failed in all", err, len(failures))
		}
	}
}

// checkLogLine fails unless a node has logged text.
func checkLogLine(node *devcluster.Node, text string) error {
	content, err := os.ReadFile(node.LogPath)
	if err == nil && !strings.Contains(string(content), text) {
		err = fmt.Errorf("%s has not logged %q", node.Name, text)
	}
	return err
}
