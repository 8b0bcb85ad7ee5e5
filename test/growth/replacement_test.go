//go:build growth

package growth_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

var (
	hotMegabytes   = flag.Int("hot-mb", 10000, "hot data of each node in TestNodeReplacement; the test needs five times that on disk")
	rangeCount     = flag.Int("ranges", 60, "ranges of TestNodeReplacement")
	pendingPercent = flag.Int("pending-percent", 20, "part of the hot data that TestNodeReplacement does not upload")
	basePort       = flag.Int("base-port", 0, "first of the 100 ports of TestNodeReplacement")
)

// TestNodeReplacement times how long three nodes lack a replica after one of them restarts on an empty disk (G29).
func TestNodeReplacement(t *testing.T) {
	const valueSize = 1000
	var err error
	c := &cluster{t: t}
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Program: *program, DataDirectory: t.TempDir(), NodeCount: 3, BasePort: *basePort,
		Settings: []settings.Assignment{
			{Name: "auto_split", Value: "false"}, {Name: "disk_limit", Value: fmt.Sprint(10*max(*hotMegabytes, 500), "MiB")},
			{Name: "upload_size", Value: "1GiB"},
		},
	})
	c.requireSuccess(err)
	defer c.Close()
	c.client, err = client.Connect(t.Context(), client.Config{Endpoints: c.GetEndpoints()})
	c.requireSuccess(err)
	defer c.client.Close()
	c.setFaults(objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond})

	var boundaries []keyspace.Key
	for index := 1; index < *rangeCount; index++ {
		boundaries = append(boundaries, keyspace.Key(fmt.Sprintf("%06d/", index)))
	}
	c.requireSuccess(admin.SplitKeys(c.GetRouter(), boundaries, time.Time{}))
	writeKeys := func(first, count int) {
		random := rand.NewChaCha8([32]byte{byte(first), byte(count)})
		c.writeEntries(count, func(index int) (key, value []byte) {
			value = make([]byte, valueSize)
			_, _ = random.Read(value)
			return fmt.Appendf(nil, "%06d/%09d", index%*rangeCount, first+index), value
		})
	}
	keyCount := *hotMegabytes * 1e6 / valueSize
	uploadedCount := keyCount * (100 - *pendingPercent) / 100
	writeKeys(0, uploadedCount)
	c.runCommand("range tier --timeout 0")
	writeKeys(uploadedCount, keyCount-uploadedCount)
	time.Sleep(settleDelay)

	replaced := c.Nodes[0]
	replaced.Kill()
	c.requireSuccess(os.RemoveAll(replaced.DataDirectory))
	startTime := time.Now()
	c.requireSuccess(replaced.Start())
	c.runCommand("node wait-ready --timeout 30m")
	redundancyTime := time.Since(startTime)
	for c.readMetric("tierkv_cold_replicas") > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	warmTime, backfilledBytes := time.Since(startTime), c.readMetric("tierkv_backfill_bytes_total")
	c.runCommand("verify --timeout 0")
	t.Logf("all hot copies after %.1f s, of which %.0f MB came later; full redundancy after %.1f s", warmTime.Seconds(), backfilledBytes/1e6, redundancyTime.Seconds())
}
