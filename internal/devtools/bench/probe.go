package bench

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

const (
	// minProbeInterval bounds the rate of a probe whose puts are fast.
	minProbeInterval = time.Millisecond
	// More probes than fullRateProbeCount share the rate of that many. Merges accumulate while a node is down.
	fullRateProbeCount = 4
)

// probeBoundary calls change while it writes to both sides of the boundary, one put at a time on each, and returns the longest latency.
// A range takes so few of the job's own puts that most changes would delay none of them.
func (j *job) probeBoundary(ctx context.Context, boundary keyspace.Key, change func()) time.Duration {
	changeContext, endChange := context.WithCancel(ctx)
	var probes sync.WaitGroup
	var delays [2]time.Duration
	// The boundary comes from getTransientBoundary, so these keys are not among the job's.
	leftKey := strings.TrimSuffix(string(boundary[:len(boundary)-1]), "/") + "/probe"
	for side, key := range [2]keyspace.Key{keyspace.Key(leftKey), boundary + "-probe"} {
		probes.Go(func() { delays[side] = j.sendProbes(ctx, changeContext, []byte(key)) })
	}
	change()
	endChange()
	probes.Wait()
	return max(delays[0], delays[1])
}

// sendProbes ends with a put that starts after changeContext has ended, which covers a new range's first election.
func (j *job) sendProbes(ctx, changeContext context.Context, key []byte) (longestDelay time.Duration) {
	writer := j.store.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(result client.WriteResult) {
		if result.Err != nil {
			j.failedOperations.addFailure(key, result.Err)
		}
	}})
	j.runningProbeCount.Add(1)
	defer j.runningProbeCount.Add(-1)
	for isLast := false; !isLast; {
		isLast = changeContext.Err() != nil
		startTime := time.Now()
		if writer.Put(ctx, key, key, 0) != nil || writer.Flush(ctx) != nil {
			break // The run has ended, or OnResult has logged the failure.
		}
		delay := time.Since(startTime)
		longestDelay = max(longestDelay, delay)
		j.probePutCount.Add(1)
		time.Sleep(max(minProbeInterval, minProbeInterval*time.Duration(j.runningProbeCount.Load())/fullRateProbeCount) - delay)
	}
	return longestDelay
}
