package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// TestBackupSpeed logs the figures of docs/backup.md.
func TestBackupSpeed(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full")
	}
	for _, size := range []struct{ nodeCount, rangeCount, keyCount int }{{3, 12, 1200}, {3, 12_000, 36_000}, {24, 12_000, 36_000}} {
		t.Run(fmt.Sprintf("nodes=%d,ranges=%d", size.nodeCount, size.rangeCount), func(t *testing.T) {
			measureBackup(t, size.nodeCount, size.rangeCount, size.keyCount)
		})
	}
}

func measureBackup(t *testing.T, nodeCount, rangeCount, keyCount int) {
	const valueSize, readStride = 64 << 10, 17
	getKey := func(index int) []byte { return fmt.Appendf(nil, "%08d", index) }
	getValue := func(index int) []byte {
		value := make([]byte, valueSize)
		_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", index))).Read(value)
		return value
	}
	runTimed := func(c *testCluster, arguments ...string) {
		startTime, result := time.Now(), c.tryCommand(arguments...)
		t.Logf("%s %s took %.1f s\n%s%s", arguments[0], arguments[1], time.Since(startTime).Seconds(), result.errorOutput, result.requireSuccess(t))
	}
	source, url := startAdditionalCluster(t, clusterOptions{nodeCount: nodeCount}), "file://"+t.TempDir()
	var boundaries []keyspace.Key
	for index := 1; index < rangeCount; index++ {
		boundaries = append(boundaries, keyspace.Key(getKey(index*keyCount/rangeCount)))
	}
	requireNoError(t, admin.SplitKeys(source.GetRouter(), boundaries, getDeadline()))
	forEachKey := func(stride int, call func(index int) error) {
		var group errgroup.Group
		group.SetLimit(64)
		for index := 0; index < keyCount; index += stride {
			group.Go(func() error { return call(index) })
		}
		requireNoError(t, group.Wait())
	}
	forEachKey(1, func(index int) error { return source.client.Put(t.Context(), getKey(index), getValue(index)) })
	runTimed(source, "backup", "create", "--to", url)
	runTimed(source, "backup", "create", "--to", url)
	runTimed(source, "backup", "verify", "--to", url)
	source.destroyCluster()

	target := startAdditionalCluster(t, clusterOptions{nodeCount: nodeCount})
	runTimed(target, "restore", "--from", url)
	forEachKey(readStride, func(index int) error {
		value, err := target.client.Get(t.Context(), getKey(index))
		if err == nil && !bytes.Equal(value, getValue(index)) {
			err = fmt.Errorf("key %s has a wrong value", getKey(index))
		}
		return err
	})
}
