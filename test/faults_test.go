//go:build linux

package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/checker"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

var (
	faultDuration     = flag.Duration("fault-duration", 15*time.Second, "length of TestPromisesHoldUnderFaults")
	faultReplicaCount = flag.Int("fault-replicas", 3, "replicas in TestPromisesHoldUnderFaults, which starts two more nodes than that")
	faultMeterRate    = flag.Int("fault-meter-rate", 1000, "puts per second of the main job in TestPromisesHoldUnderFaults")
	faultPattern      = flag.String("fault-pattern", "", "regular expression that selects faults by name in TestPromisesHoldUnderFaults")
	faultSeed         = flag.Uint64("fault-seed", 1, "seed of the faults and clients in TestPromisesHoldUnderFaults")
)

// faultSettings make the automatic background work run every few seconds, beside what the checker forces.
var faultSettings = []string{
	"disk_limit=256MiB", "hot_retention=2s", "upload_age=3s", "gc_interval=10s", "gc_grace=0s", "merge_delay=5s", "repair_delay=10s",
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	skipUnlessLong(t)
	startFaultCluster(t).checkUnderFaults(nil)
}

func TestPromisesHoldUnderFaultsWithTLSAndRESP(t *testing.T) {
	skipUnlessLong(t)
	startFaultClusterWith(t, clusterOptions{hasTLS: true}).checkUnderFaults(nil)
}

func startFaultCluster(t *testing.T) *testCluster {
	return startFaultClusterWith(t, clusterOptions{})
}

func startFaultClusterWith(t *testing.T, options clusterOptions) *testCluster {
	// This test has time limits, so on a small machine it shares the cores with at most one other cluster.
	acquireSlots(t, clusterSlots, minClusterCount)
	options.nodeCount, options.nodeArguments = *faultReplicaCount+2, []string{"--log-level", "debug"}
	options.settings = append(faultSettings, fmt.Sprint("replicas=", *faultReplicaCount))
	return startAdditionalCluster(t, options)
}

// checkUnderFaults runs the checker and the faults. If backups is not nil, it takes backups meanwhile and checks some of them.
// A cluster with TLS also gets calls over the Redis protocol.
func (c *testCluster) checkUnderFaults(backups *backupSeries) {
	newFaultInjector(c, *faultReplicaCount, *faultSeed, *faultPattern).runChecker(backups)
}

func (f *faultInjector) runChecker(backups *backupSeries) {
	c, t := f.cluster, f.cluster.t
	directory := filepath.Dir(c.GetDescriptionPath())
	progress, err := os.Create(filepath.Join(directory, "checker.log"))
	requireNoError(t, err)
	defer progress.Close()

	options := checker.Options{
		Endpoints: c.GetEndpoints(), Duration: *faultDuration, MeterRate: *faultMeterRate, Seed: *faultSeed,
		Progress: progress, HistoryPath: filepath.Join(directory, "history.gz"),
		InjectFaults: func(ctx context.Context, workload *checker.Workload) error {
			return f.injectFaults(ctx, workload, *faultDuration, progress)
		},
	}
	if options.TLSFiles = c.GetRootCredentials().Files; options.TLSFiles.CA != "" {
		for _, node := range c.Nodes {
			options.RESPEndpoints = append(options.RESPEndpoints, node.RESPAddress)
		}
	}
	if backups != nil {
		backups.addToRun(&options)
	}
	report, err := checker.Run(t.Context(), options)
	summary, _ := json.Marshal(map[string]any{"faults": f.counts, "report": report}) // Both are plain data.
	t.Logf("%s", summary)
	if err != nil {
		c.saveDiagnostics(directory)
		t.Fatal(err)
	}
}

// saveDiagnostics writes what a stuck cluster says about itself. Where a part fails, its file has the error.
func (c *testCluster) saveDiagnostics(directory string) {
	const timeout = 5 * time.Second
	saveFile := func(name string, content any, err error) {
		requireNoError(c.t, os.WriteFile(filepath.Join(directory, name), fmt.Appendf(nil, "%s\nerror: %v\n", content, err), 0o600))
	}
	status := c.tryCommand("status", "--timeout", timeout.String())
	saveFile("status.txt", status.output+status.errorOutput, nil)
	ranges := c.tryCommand("range", "list", "--timeout", timeout.String())
	saveFile("ranges.txt", ranges.output+ranges.errorOutput, nil)
	for _, node := range c.Nodes {
		description, err := router.CallAddress(c.GetRouter(), control.DescribeNode, node.Address, control.DescribeNodeRequest{Span: &keyspace.Span{}}, time.Now().Add(timeout))
		var replicas []byte
		for _, report := range description.Ranges {
			replicas = fmt.Appendf(replicas, "%+v\n", report)
		}
		saveFile(node.Name+"-replicas.txt", replicas, err)
		for suffix, path := range map[string]string{"-metrics.txt": "/metrics", "-goroutines.txt": "/debug/pprof/goroutine?debug=1"} {
			var content []byte
			response, err := (&http.Client{Timeout: timeout}).Get("http://" + node.HTTPAddress + path)
			if err == nil {
				content, err = io.ReadAll(response.Body)
				response.Body.Close()
			}
			saveFile(node.Name+suffix, content, err)
		}
	}
}

func TestProxyNetworkCutsOnlyTheNamedLinks(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	network := c.startProxyNetwork()
	key, isolated := []byte("key"), c.findLeader("key")
	minority := []*devcluster.Node{isolated}
	network.CutLinks(append(devcluster.ListLinks(c.Nodes, minority), devcluster.ListLinks(minority, c.Nodes)...), false)
	// The test's own link to the isolated node is intact, or it could not read the metric.
	waitUntil(t, func() error {
		if count := c.getMetrics(isolated)["tierkv_peers_suspected"]; count != 2 {
			return fmt.Errorf("the isolated node suspects %v peers, expected 2", count)
		}
		return nil
	})
	requireNoError(t, c.client.Put(newOperationContext(t), key, key))
	if c.findLeader("key") == isolated {
		t.Errorf("%s still leads although it is isolated", isolated.Name)
	}
	network.HealLinks()
	c.waitUntilReady()
}
