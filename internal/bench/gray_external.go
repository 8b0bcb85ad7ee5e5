package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/degradation"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/rpc"
)

// RunExternalGrayFailure applies the load of RunGrayFailures to a running cluster for options.Duration. Meanwhile the
// caller starts one fault, and keeps it until the end.
func RunExternalGrayFailure(ctx context.Context, endpoints, respAddresses []string, options GrayOptions) (*GrayReport, error) {
	if err := options.checkLimits(); err != nil {
		return nil, err
	}
	if len(respAddresses) == 0 {
		return nil, fmt.Errorf("%w: no RESP address is given", ErrInvalidOptions)
	}
	report := new(GrayReport)
	return report, useLiveCluster(ctx, endpoints, rpc.Credentials{}, func(store *liveCluster) error {
		load, secondCount := newGrayLoad(store, options.Rate), int(options.Duration.Seconds())
		if err := load.prepareData(ctx, options.Duration); err != nil {
			return err
		}
		before, err := listGrayRoutes(store.router)
		if err != nil {
			return err
		}
		fmt.Fprintf(options.Progress, "The load runs for %v. Start the fault after about half of that.\n", options.Duration)
		var finding grayFinding
		var watcher sync.WaitGroup
		startTime := time.Now()
		watcher.Go(func() { finding = watchStatus(ctx, store, startTime, options.Duration) })
		load.runFor(ctx, startTime, secondCount, respAddresses)
		watcher.Wait()
		result := GrayResult{Name: "external", Problem: finding.summary}
		if result.FaultSecond = secondCount / 2; finding.summary != "" {
			result.FaultSecond = findFaultSecond(load.timelines.summarizeSeconds(secondCount), finding.second)
			fmt.Fprintf(options.Progress, "In second %d, the status said: %s\n", finding.second, finding.summary)
		}
		return errors.Join(report.addResult(ctx, result, load, before, finding.nodeID, options.Progress), context.Cause(ctx))
	})
}

// grayFinding is the first problem of the status that names a gray failure.
type grayFinding struct {
	summary string
	second  int
	nodeID  keyspace.NodeID
}

func watchStatus(ctx context.Context, store *liveCluster, startTime time.Time, duration time.Duration) grayFinding {
	const pollInterval = 500 * time.Millisecond
	isGray := func(p admin.Problem) bool { return p.Code == "node_degraded" || p.Code == "links_cut" }
	for time.Since(startTime) < duration && sleepFor(ctx, pollInterval) == nil {
		status, err := admin.GetStatus(store.router, time.Now().Add(connectTimeout))
		if err != nil {
			continue
		}
		problems := status.ListProblems()
		if index := slices.IndexFunc(problems, isGray); index >= 0 {
			finding := grayFinding{summary: problems[index].Summary, second: int(time.Since(startTime).Seconds())}
			for i := range status.Nodes {
				if status.Nodes[i].Load.Degradation.State == degradation.StateDegraded {
					finding.nodeID = status.Nodes[i].ID
				}
			}
			return finding
		}
	}
	return grayFinding{}
}

// findFaultSecond infers the start of a fault that the status named in namedSecond: the beginning of the series of
// slow seconds that contains the slowest recent one. A slow second has thrice the median put p99 until then.
func findFaultSecond(seconds []grayLatencies, namedSecond int) int {
	const searchedSecondCount, slowFactor = 15, 3
	var latencies []float64
	for _, p99 := range seconds[:min(namedSecond+1, len(seconds))] {
		latencies = append(latencies, p99[grayPut])
	}
	threshold := slowFactor * slices.Sorted(slices.Values(latencies))[len(latencies)/2]
	second := max(len(latencies)-searchedSecondCount, 0)
	second += slices.Index(latencies[second:], slices.Max(latencies[second:]))
	for second > 0 && latencies[second-1] > threshold {
		second--
	}
	return second
}
