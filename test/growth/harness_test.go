//go:build growth

// Package growth_test times operations at their usual size and at ten times that, on real processes of any release.
// It logs costs and asserts only answers.
package growth_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const measurementDuration = 4 * time.Second

var program = flag.String("program", "", "absolute path of the tierkv binary to measure (required)")

// cluster has one node, one range and no block cache.
type cluster struct {
	*devcluster.Cluster
	t      *testing.T
	client *client.Client
}

// runAtBothSizes calls run on a new cluster with usualSize, and on another with ten times that.
func runAtBothSizes(t *testing.T, usualSize int, run func(c *cluster, size int)) {
	if *program == "" {
		t.Fatal("-program is required")
	}
	for _, size := range []int{usualSize, 10 * usualSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			var err error
			c := &cluster{t: t}
			c.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
				Program: *program, DataDirectory: t.TempDir(), NodeCount: 1, NodeArguments: []string{"--memory-limit", "4GiB"},
				Settings: []settings.Assignment{
					{Name: "block_cache_size", Value: "0"}, {Name: "auto_split", Value: "false"}, {Name: "disk_limit", Value: "8GiB"},
				},
			})
			c.requireSuccess(err)
			defer c.Close()
			c.client, err = client.Connect(t.Context(), client.Config{Endpoints: c.GetEndpoints()})
			c.requireSuccess(err)
			defer c.client.Close()
			run(c, size)
		})
	}
}

func (c *cluster) requireSuccess(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) restartWithLeastMemory() {
	node := c.Nodes[0]
	node.Stop()
	node.Command = append(node.Command, "--memory-limit", "128MiB")
	c.requireSuccess(node.Start())
	c.runCommand("node wait-ready")
}

func (c *cluster) runCommand(command string) time.Duration {
	startTime, arguments := time.Now(), append(strings.Fields(command), "--endpoints", c.GetEndpoints()[0])
	if output, err := exec.Command(*program, arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("%s: %v: %s", command, err, output)
	}
	return time.Since(startTime).Round(time.Millisecond)
}

func (c *cluster) setFaults(faults objstore.Faults) {
	c.requireSuccess(s3sim.SetFaults(c.t.Context(), c.GetObjectStoreEndpoint(), faults))
}

// writeEntries deletes each key for which getEntry returns a nil value.
func (c *cluster) writeEntries(count int, getEntry func(index int) (key, value []byte)) {
	writer := c.client.NewWriter(client.WriterOptions{Timeout: 5 * time.Minute})
	for index := range count {
		if key, value := getEntry(index); value == nil {
			c.requireSuccess(writer.Delete(c.t.Context(), key, 0))
		} else {
			c.requireSuccess(writer.Put(c.t.Context(), key, value, 0))
		}
	}
	c.requireSuccess(writer.Flush(c.t.Context()))
}

// sumMatches adds up the numbers that end the lines of text which match pattern.
func sumMatches(text []byte, pattern string) (total float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+pattern+` (\S+)$`).FindAllSubmatch(text, -1) {
		value, _ := strconv.ParseFloat(string(match[1]), 64)
		total += value
	}
	return total
}

func (c *cluster) readMetric(pattern string) float64 {
	response, err := http.Get("http://" + c.Nodes[0].HTTPAddress + "/metrics")
	c.requireSuccess(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.requireSuccess(err)
	return sumMatches(text, pattern)
}

// usage counts the bytes of files and sockets alike.
type usage struct{ cpuSeconds, readBytes, writtenBytes, getCount float64 }

func (c *cluster) readUsage() usage {
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", c.Nodes[0].GetPID()))
	c.requireSuccess(err)
	return usage{
		c.readMetric("process_cpu_seconds_total"), sumMatches(counters, "rchar:"), sumMatches(counters, "wchar:"),
		c.readMetric(`tierkv_object_requests_total\{operation="get",priority="read"\}`),
	}
}

// measureCalls repeats call in a closed loop until duration has passed or it returns io.EOF, and logs its mean cost.
func (c *cluster) measureCalls(name string, callerCount int, duration time.Duration, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), duration+5*time.Minute)
	defer cancel()
	var callers errgroup.Group
	var callCount atomic.Int64
	before, startTime := c.readUsage(), time.Now()
	var latencySum atomic.Int64
	for range callerCount {
		callers.Go(func() error {
			for isFirst := true; isFirst || time.Since(startTime) < duration; isFirst = false {
				callTime := time.Now()
				if err := call(ctx); errors.Is(err, io.EOF) {
					break
				} else if err != nil {
					return err
				}
				callCount.Add(1)
				latencySum.Add(int64(time.Since(callTime)))
			}
			return nil
		})
	}
	if err := callers.Wait(); err != nil {
		c.t.Errorf("%s: %v", name, err)
	}
	after, count := c.readUsage(), float64(callCount.Load())
	latency := time.Duration(latencySum.Load()).Seconds() / count
	c.t.Logf("%s, %s: %.0f calls, %.0f/s; each %.2f ms, %.3f ms of CPU, %.1f kB read, %.1f kB written, %.2f GETs",
		c.t.Name(), name, count, float64(callerCount)/latency, 1e3*latency, 1e3*(after.cpuSeconds-before.cpuSeconds)/count,
		(after.readBytes-before.readBytes)/count/1e3, (after.writtenBytes-before.writtenBytes)/count/1e3,
		(after.getCount-before.getCount)/count)
}
