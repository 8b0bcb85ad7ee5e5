package degradation

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// probeSilence is the silence, on a node or any of its peers, from which the node probes the bucket.
	probeSilence Milliseconds = 300
	// Probes overlap, so that all nodes see the end of an outage within probeTicks.
	probeTicks   = 3
	probeTimeout = 2 * time.Second
	// minPromptCount is the number of consecutive probes that must be answered before the next one is due.
	minPromptCount = 3
)

// bucketSensor tells a node's own loss of the bucket from an outage. It sends no request while all nodes get responses.
type bucketSensor struct {
	scheduler sched.Scheduler
	probe     func(deadline time.Time) bool

	// answeredProbeCount and lastAnsweredProbe are written by the probes' tasks.
	answeredProbeCount, lastAnsweredProbe atomic.Uint64

	requestCount, responseCount, lastProbe uint64
	silentTicks, ticksUntilProbe           int
	promptCount                            int
}

// advanceTick takes the node's totals of requests and responses, and the longest silence of a peer.
func (s *bucketSensor) advanceTick(requestCount, responseCount uint64, peerSilence Milliseconds) {
	responseCount += s.answeredProbeCount.Load()
	if responseCount != s.responseCount {
		s.silentTicks = 0
	} else if s.silentTicks > 0 || requestCount != s.requestCount {
		s.silentTicks++
	}
	s.requestCount, s.responseCount = requestCount, responseCount
	if s.ticksUntilProbe--; s.ticksUntilProbe > 0 {
		return
	}
	if s.promptCount++; s.ticksUntilProbe < 0 || s.lastAnsweredProbe.Load() != s.lastProbe {
		s.promptCount = 0
	}
	if max(s.getSilence(), peerSilence) >= probeSilence {
		s.startProbe()
	}
}

func (s *bucketSensor) startProbe() {
	s.lastProbe++
	s.ticksUntilProbe = probeTicks
	number := s.lastProbe
	s.scheduler.Go(func() {
		if s.probe(s.scheduler.Now().Add(probeTimeout)) {
			s.answeredProbeCount.Add(1)
			s.lastAnsweredProbe.Store(number)
		}
	})
}

func (s *bucketSensor) getSilence() Milliseconds {
	return toMilliseconds(time.Duration(s.silentTicks) * tickInterval)
}

func (s *bucketSensor) isResponsive() bool { return s.promptCount >= minPromptCount }
