package changefeed

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

const (
	// consumerTimeout is how long a consumer counts as connected after its last report. Its lag grows meanwhile.
	consumerTimeout  = 15 * feedapi.ReportInterval
	maxConsumerCount = 2 * feedmeta.MaxPartCount
)

type consumerEntry struct {
	feedapi.Report
	reportTime time.Time
}

// consumerTable holds the reports that this node has received as the system leader.
type consumerTable struct {
	*nodeapi.Services
	lags *prometheus.GaugeVec
	// labelSets are those of lags. Only updateMetrics uses them.
	labelSets [][3]string

	mutex sync.Mutex
	// entries is sorted by compareConsumers.
	entries []consumerEntry
}

func newConsumerTable(services *nodeapi.Services) *consumerTable {
	return &consumerTable{Services: services, lags: promauto.With(services.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "tierkv_feed_consumer_lag_seconds",
		Help: "Age of the newest instant before which a connected consumer has received all changes. Only the system leader has it.",
	}, []string{"feed", "consumer", "part"})}
}

func compareConsumers(a, b consumerEntry) int {
	return cmp.Or(cmp.Compare(a.FeedID, b.FeedID), cmp.Compare(a.Consumer, b.Consumer),
		cmp.Compare(max(a.Part.Count, 1), max(b.Part.Count, 1)), cmp.Compare(a.Part.Index, b.Part.Index))
}

func (t *consumerTable) serveReport(target nodeapi.RangeTarget, report feedapi.Report) (kv.Empty, error) {
	if err := cmp.Or(feedmeta.ValidateName("consumer", report.Consumer), report.Part.Validate()); err != nil {
		return kv.Empty{}, err
	}
	if feed, isFound := target.State.System.Feeds.FindByID(report.FeedID); !isFound || !feed.GetSpan().Overlaps(report.Span) {
		return kv.Empty{}, kv.NewError(kv.StatusInvalid, "no feed with ID %s records %.200s", report.FeedID, report.Span)
	}
	entry := consumerEntry{report, t.Scheduler.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= maxConsumerCount {
		t.dropExpiredEntries()
	}
	if index, isFound := slices.BinarySearchFunc(t.entries, entry, compareConsumers); isFound {
		t.entries[index] = entry
	} else if t.entries = slices.Insert(t.entries, index, entry); len(t.entries) > maxConsumerCount {
		t.evictEntry()
	}
	return kv.Empty{}, nil
}

// evictEntry removes the least lag from the most frequent span of the most frequent feed. A user's reports are within
// its rights, so many names displace only each other.
func (t *consumerTable) evictEntry() {
	type selection struct {
		feedID feedmeta.ID
		span   keyspace.Span
	}
	feedCounts, spanCounts := map[feedmeta.ID]int{}, map[selection]int{}
	for _, entry := range t.entries {
		feedCounts[entry.FeedID]++
		spanCounts[selection{entry.FeedID, entry.Span}]++
	}
	evicted := slices.MaxFunc(t.entries, func(a, b consumerEntry) int {
		return cmp.Or(cmp.Compare(feedCounts[a.FeedID], feedCounts[b.FeedID]),
			cmp.Compare(spanCounts[selection{a.FeedID, a.Span}], spanCounts[selection{b.FeedID, b.Span}]), cmp.Compare(b.Lag, a.Lag))
	})
	t.entries = slices.DeleteFunc(t.entries, func(entry consumerEntry) bool { return compareConsumers(entry, evicted) == 0 })
}

func (t *consumerTable) dropExpiredEntries() {
	now := t.Scheduler.Now()
	t.entries = slices.DeleteFunc(t.entries, func(entry consumerEntry) bool { return now.Sub(entry.reportTime).Abs() > consumerTimeout })
}

func (t *consumerTable) listReports() (reports []feedapi.Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropExpiredEntries()
	for _, entry := range t.entries {
		// A consumer that has stopped taking batches sends no report.
		entry.Lag += max(t.Scheduler.Now().Sub(entry.reportTime)-feedapi.ReportInterval, 0)
		reports = append(reports, entry.Report)
	}
	return reports
}

// updateMetrics removes only the series of disconnected consumers, so that no scrape misses another.
func (t *consumerTable) updateMetrics(state *system.State) {
	var labelSets [][3]string
	isCurrent := map[[3]string]bool{}
	for _, report := range t.listReports() {
		if feed, isFound := state.Feeds.FindByID(report.FeedID); isFound {
			labels := [3]string{feed.Name, report.Consumer, report.Part.String()}
			t.lags.WithLabelValues(labels[:]...).Set(report.Lag.Seconds())
			labelSets, isCurrent[labels] = append(labelSets, labels), true
		}
	}
	for _, labels := range t.labelSets {
		if !isCurrent[labels] {
			t.lags.DeleteLabelValues(labels[:]...)
		}
	}
	t.labelSets = labelSets
}
