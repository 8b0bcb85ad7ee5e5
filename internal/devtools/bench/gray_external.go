package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// ExternalGrayOptions configures RunExternalGrayFailure.
type ExternalGrayOptions struct {
	GrayOptions
	Endpoints, RESPAddresses []string
	// MaxDuration ends a load during which the status names no fault.
	MaxDuration time.Duration
}

// RunExternalGrayFailure applies the load of RunGrayFailures to a running cluster, until one window after the status
// has named a fault that the caller injects.
func RunExternalGrayFailure(ctx context.Context, options ExternalGrayOptions) (*GrayReport, error) {
	if err := options.checkLimits(); err != nil {
		return nil, err
	}
	minDuration := 2 * (grayReactionTime + options.Duration)
	if options.MaxDuration < minDuration || options.MaxDuration > maxGrayDuration {
		return nil, fmt.Errorf("%w: the longest duration %v must be from %v to %v",
			ErrInvalidOptions, options.MaxDuration, minDuration, maxGrayDuration)
	}
	if len(options.RESPAddresses) == 0 {
		return nil, fmt.Errorf("%w: no RESP address is given", ErrInvalidOptions)
	}
	report := new(GrayReport)
	return report, useLiveCluster(ctx, options.Endpoints, rpc.Credentials{}, func(store *liveCluster) error {
		return errors.Join(options.measureFault(ctx, store, report), context.Cause(ctx))
	})
}

func (o ExternalGrayOptions) measureFault(ctx context.Context, store *liveCluster, report *GrayReport) error {
	load, maxSecondCount := newGrayLoad(store, o.Rate), int(o.MaxDuration.Seconds())
	if err := load.prepareData(ctx, o.MaxDuration); err != nil {
		return err
	}
	before, err := listGrayRoutes(store.router)
	if err != nil {
		return err
	}
	var finding grayFinding
	var watcher sync.WaitGroup
	startTime := time.Now()
	fmt.Fprintf(o.Progress, "%s the load has started; wait at least %v, then start the fault\n",
		startTime.Format(time.TimeOnly), grayReactionTime+o.Duration)
	watcher.Go(func() {
		_ = sleepFor(ctx, grayReactionTime+o.Duration) // watchStatus also notices a cancellation.
		if finding = watchStatus(ctx, store, startTime, o.MaxDuration); finding.summary != "" {
			load.secondCount.Store(int64(min(finding.second+grayReactionSeconds+int(o.Duration.Seconds()), maxSecondCount)))
			fmt.Fprintf(o.Progress, "In second %d, the status said: %s\n", finding.second, finding.summary)
		}
	})
	load.runFor(ctx, startTime, maxSecondCount, o.RESPAddresses)
	watcher.Wait()
	result := GrayResult{Name: "external", Problem: finding.summary, FaultSecond: maxSecondCount / 2}
	if finding.summary != "" {
		result.FaultSecond = findFaultSecond(load.timelines.summarizeSeconds(load.getSecondCount()), finding.second)
	}
	return report.addResult(ctx, result, load, before, finding.nodeID, o.Progress)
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
