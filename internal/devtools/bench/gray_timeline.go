package bench

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// grayLatencies is p99 in milliseconds, by kind of request.
type grayLatencies map[string]float64

// grayTimeline holds latencies by the second in which their requests were due. It is thread-safe.
type grayTimeline struct {
	mutex   sync.Mutex
	seconds []map[string]histogram
}

func (t *grayTimeline) recordLatency(kind string, second int, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, map[string]histogram{})
	}
	latencies, isKnown := t.seconds[second][kind]
	if !isKnown {
		latencies = newHistogram()
		t.seconds[second][kind] = latencies
	}
	latencies.recordDuration(latency)
}

// grayTimelines are the parts of one finished timeline.
type grayTimelines []*grayTimeline

// summarizeP99 covers the seconds from first up to end.
func (timelines grayTimelines) summarizeP99(first, end int) grayLatencies {
	p99 := grayLatencies{}
	for _, kind := range grayKinds {
		total := newHistogram()
		for _, t := range timelines {
			for second := first; second < min(end, len(t.seconds)); second++ {
				if latencies, isKnown := t.seconds[second][kind]; isKnown {
					total.Merge(latencies.Histogram)
				}
			}
		}
		p99[kind] = total.getMilliseconds(99)
	}
	return p99
}

func (timelines grayTimelines) summarizeSeconds(secondCount int) (seconds []grayLatencies) {
	for second := range secondCount {
		seconds = append(seconds, timelines.summarizeP99(second, second+1))
	}
	return seconds
}

func formatGraySeconds(seconds []grayLatencies) string {
	var text strings.Builder
	for _, kind := range grayKinds {
		fmt.Fprintf(&text, "%-9s", kind)
		for _, p99 := range seconds {
			fmt.Fprintf(&text, " %3.0f", p99[kind])
		}
		text.WriteByte('\n')
	}
	return text.String()
}
