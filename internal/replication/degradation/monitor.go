package degradation

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// maxPauseSampleCount keeps one pause or clock jump, however long, from making a finding.
	maxPauseSampleCount = 4
	smoothingTicks      = 20
	busyTimerCount      = 5
	// maxCongestedSilence spans the gaps between the heartbeats that cross a congested link.
	maxCongestedSilence = 3 * time.Second
	// A node's start lasts for startTicks after its catch-up, which covers the elections and the return of its leaderships.
	startTicks = int(5 * time.Second / tickInterval)
	// announcementTicks lets a heartbeat precede the first transfer, or placement would send the leaderships back.
	announcementTicks = 2
	// maxShedTicks is the longest interval between two attempts to shed. A transfer that fails interrupts its range.
	maxShedTicks = int(5 * time.Second / tickInterval)
)

// Link is what a node knows about one peer at a tick.
type Link struct {
	NodeID      keyspace.NodeID
	Report      Report
	IsSuspected bool
	// Delay is the longest round trip, wait for the link or wait for an overdue heartbeat since the previous tick.
	Delay time.Duration
	// Silence is the time since the peer's last heartbeat.
	Silence time.Duration
}

// Sample holds a node's measurements at a tick.
type Sample struct {
	// QueueDelay is the longest wait for a worker since the previous tick.
	QueueDelay time.Duration
	// SyncLatency is valid if HasSynced is set.
	SyncLatency time.Duration
	HasSynced   bool
	// RecentSyncLatency falls with each faster sync.
	RecentSyncLatency time.Duration
	Links             []Link
	// IsOverloaded is set while the node lacks CPU time for its requests.
	IsOverloaded bool
	// IsCatchingUp is set from the start until the node holds the writes that it missed.
	IsCatchingUp bool
	// The rest are totals since the start. CPUTime is divided by the number of cores.
	CPUTime                                               time.Duration
	RequestCount, BucketRequestCount, BucketResponseCount uint64
}

// Options connects a monitor to its node. Only ProbeBucket, ShedLeaders and GetLeaderShare may block.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Metrics   prometheus.Registerer

	TakeSample func() Sample
	// ProbeDisk starts a sync, and ProbeBucket reports whether the bucket answers a request.
	ProbeDisk   func()
	ProbeBucket func(deadline time.Time) bool
	// PublishReport receives the report of each tick.
	PublishReport func(Report)
	// ShedLeaders starts a transfer of each leadership that a fitter node can take, and returns their number.
	ShedLeaders func() int
	// GetLeaderShare returns the part of its replicas that the node leads.
	GetLeaderShare func() float32
}

type monitor struct {
	Options
	degraded      *prometheus.GaugeVec
	transferCount prometheus.Counter

	cpu, pauses, disk                    window
	cpuStalls, diskStalls, networkStalls stallDetector
	links                                map[keyspace.NodeID]*window
	bucket                               bucketSensor
	throughput                           throughputSensor
	previous                             Sample
	cpuShare, requestRate                float64
	tracker                              tracker
	limit                                leaderLimit
	verdict                              Verdict
	shedTicks, nextShedTick              int
	remainingStartTicks                  int

	// The rest describe the responding peers at this tick.
	peers       []Report
	linkDelays  []Delay
	linkWindows []*window
}

// Start runs a node's monitor until its scheduler stops.
func Start(options Options) {
	factory := promauto.With(options.Metrics)
	m := &monitor{
		Options: options, links: map[keyspace.NodeID]*window{},
		bucket: bucketSensor{scheduler: options.Scheduler, probe: options.ProbeBucket},
		degraded: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tierkv_node_degraded", Help: "1 while this node is much worse than its peers for the given cause.",
		}, []string{"cause"}),
		transferCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "tierkv_leaders_shed_total", Help: "Leadership transfers that this node started because it was degraded.",
		}),
	}
	m.updateGauges()
	options.Scheduler.Go(m.runLoop)
}

func (m *monitor) runLoop() {
	for previousTime := m.Scheduler.Now(); ; {
		lateness := m.sleepUntilTick()
		now := m.Scheduler.Now()
		sample := m.TakeSample()
		m.advanceStart(sample.IsCatchingUp)
		if m.recordDelays(&sample, lateness); m.remainingStartTicks == 0 {
			m.recordStalls(&sample, lateness)
		}
		m.recordRates(&sample, max(now.Sub(previousTime), tickInterval))
		m.runProbes(&sample)
		m.updateVerdict()
		m.shedIfDue()
		previousTime = now
	}
}

// advanceStart ends the start by discarding its delays, unless they have made a finding. A fault that lasts is found within a second.
func (m *monitor) advanceStart(isCatchingUp bool) {
	if isCatchingUp {
		m.remainingStartTicks = startTicks
	} else if m.remainingStartTicks > 0 {
		if m.remainingStartTicks--; m.remainingStartTicks == 0 && m.verdict.State != StateDegraded {
			m.tracker = tracker{}
			m.discardDelays()
		}
	}
}

func (m *monitor) discardDelays() {
	m.cpu, m.pauses, m.disk = window{}, window{}, window{}
	clear(m.links)
}

// sleepUntilTick returns the longest lateness of its timers. A stopped process reads no request, so only timers reveal
// its wait, and one per tick sees on average less than half of it. An idle node saves the further wakeups.
func (m *monitor) sleepUntilTick() (lateness time.Duration) {
	now, timerCount := m.Scheduler.Now(), 1
	if m.requestRate >= minLoadRate {
		timerCount = busyTimerCount
	}
	for remaining := sched.AlignTick(now, tickInterval).Sub(now); remaining > 0 && timerCount > 0; timerCount-- {
		duration, startTime := remaining/time.Duration(timerCount), now
		m.Scheduler.Sleep(duration)
		now = m.Scheduler.Now()
		elapsed := max(now.Sub(startTime), duration)
		lateness, remaining = max(lateness, elapsed-duration), remaining-elapsed
	}
	return lateness
}

// recordDelays takes the lateness of this tick's timer, which also reveals a slow processor on a node without requests.
func (m *monitor) recordDelays(sample *Sample, lateness time.Duration) {
	for range min(1+max(lateness, 0)/tickInterval, maxPauseSampleCount) {
		m.cpu.addSample(max(sample.QueueDelay, lateness))
	}
	if sample.HasSynced {
		m.disk.addSample(sample.SyncLatency)
	}
	m.peers, m.linkDelays, m.linkWindows = m.peers[:0], m.linkDelays[:0], m.linkWindows[:0]
	for _, link := range sample.Links {
		// A node behind a narrow link often suspects all its peers, which must not end its finding.
		isCongested := m.verdict.GetActiveCause() == CauseNetwork && link.Silence < maxCongestedSilence
		if link.IsSuspected && !isCongested {
			continue
		}
		if m.links[link.NodeID] == nil {
			m.links[link.NodeID] = new(window)
		}
		m.links[link.NodeID].addSample(link.Delay)
		if link.Report.Verdict.State != StateDegraded {
			m.linkWindows = append(m.linkWindows, m.links[link.NodeID])
		}
		m.peers, m.linkDelays = append(m.peers, link.Report), append(m.linkDelays, m.links[link.NodeID].summarizeSamples())
	}
}

// recordStalls must precede recordRates, which replaces m.previous.
func (m *monitor) recordStalls(sample *Sample, lateness time.Duration) {
	var pause, syncLatency, linkDelay time.Duration
	// A timer that the node's own work has delayed shows load, which would follow the leaderships.
	if sample.CPUTime-m.previous.CPUTime < lateness/2 {
		pause = lateness
	}
	if sample.HasSynced {
		syncLatency = sample.SyncLatency
	}
	delays := make([]time.Duration, 0, 16)
	for i := range sample.Links {
		if link := &sample.Links[i]; !link.IsSuspected {
			delays = append(delays, link.Delay)
		}
	}
	if slices.Sort(delays); len(delays) >= minPeerCount {
		linkDelay = delays[(len(delays)-1)/2]
	}
	m.pauses.addSample(pause)
	m.cpuStalls.advanceTick(pause)
	m.diskStalls.advanceTick(syncLatency)
	m.networkStalls.advanceTick(linkDelay)
}

func (m *monitor) recordRates(sample *Sample, elapsed time.Duration) {
	cpuShare := min(float64(sample.CPUTime-m.previous.CPUTime)/float64(elapsed), 1)
	m.cpuShare += (cpuShare - m.cpuShare) / smoothingTicks
	requestRate := float64(sample.RequestCount-m.previous.RequestCount) / elapsed.Seconds()
	m.requestRate += (requestRate - m.requestRate) / smoothingTicks
	m.previous = *sample
}

// runProbes keeps the measurements of an idle node current while they decide a verdict, its own or a peer's, or extend timeouts.
func (m *monitor) runProbes(sample *Sample) {
	hasSlowDisk, peerSilence := m.verdict.GetActiveCause() == CauseDisk, Milliseconds(0)
	for i := range m.peers {
		hasSlowDisk = hasSlowDisk || m.peers[i].Verdict.GetActiveCause() == CauseDisk
		peerSilence = max(peerSilence, m.peers[i].BucketSilence)
	}
	if (hasSlowDisk || sample.RecentSyncLatency >= tickInterval) && !sample.HasSynced {
		m.ProbeDisk()
	}
	m.bucket.advanceTick(sample.BucketRequestCount, sample.BucketResponseCount, peerSilence)
}

func (m *monitor) updateVerdict() {
	median, sporadic := selectMedian(m.linkDelays), summarizeSporadicDelay(m.linkWindows)
	report := Report{
		CPU: m.cpuStalls.raiseDelay(m.cpu.summarizeSamples()), Disk: m.diskStalls.raiseDelay(m.disk.summarizeSamples()),
		Network:   m.networkStalls.raiseDelay(Delay{Typical: max(median.Typical, sporadic.Typical), High: max(median.High, sporadic.High)}),
		isPausing: m.cpuStalls.summary.Typical > 0, isStarting: m.remainingStartTicks > 0, isOverloaded: m.previous.IsOverloaded,
		CPUPercent: uint8(100 * m.cpuShare), RequestRate: uint32(m.requestRate),
		BucketSilence: m.bucket.getSilence(), IsBucketResponsive: m.bucket.isResponsive(), Verdict: m.verdict,
		SyncLatency: toMilliseconds(max(m.previous.SyncLatency, m.previous.RecentSyncLatency)),
	}
	previousCause := m.verdict.GetActiveCause()
	shortfall := m.throughput.advanceTick(&report, m.peers, m.GetLeaderShare)
	finding, peerDelay := cmp.Or(FindDegradation(report, m.peers), shortfall), computePeerDelay(m.peers)
	if m.verdict.State == StateHealthy && finding.isPartial() && m.tracker.acceptsFinding(finding, peerDelay) {
		m.limit.halveLimit(finding, m.GetLeaderShare())
	}
	if previousCause == CauseCPU && m.hasDrainedBacklog() {
		m.discardDelays()
	}
	verdict := m.tracker.advanceTick(finding, peerDelay)
	m.limit.advanceTick(verdict.State, report.CPU.Typical, computePeerCPUDelay(m.peers))
	m.verdict = m.limit.limitVerdict(verdict)
	report.Verdict = m.verdict
	m.PublishReport(report)
	switch m.verdict.GetActiveCause() {
	case previousCause:
		return
	case CauseNone:
		m.Logger.Info("this node is no longer degraded", "hold_time", time.Duration(m.tracker.holdTicks)*tickInterval)
	default:
		m.Logger.Warn("this node is degraded, and transfers its leaderships", "finding", m.verdict.Finding.String())
	}
	m.updateGauges()
}

// hasDrainedBacklog reports whether the loss of its leaderships has ended the node's wait for a processor. The long window
// would keep that finding for 10 s, which only the pauses of a process need.
func (m *monitor) hasDrainedBacklog() bool {
	return m.cpu.summarizeRecent().High < minCPUDelay && m.pauses.summarizeSamples().High < minCPUDelay && m.cpuStalls.summary.High == 0
}

func (m *monitor) updateGauges() {
	for cause := CauseCPU; cause < causeCount; cause++ {
		value := 0.0
		if cause == m.verdict.GetActiveCause() {
			value = 1
		}
		m.degraded.WithLabelValues(cause.String()).Set(value)
	}
}

// shedIfDue sheds after announcementTicks, and then with exponential backoff.
func (m *monitor) shedIfDue() {
	if m.verdict.State == StateHealthy {
		m.shedTicks, m.nextShedTick = 0, 0
	} else if m.shedTicks += m.countElapsedTicks(); m.shedTicks > announcementTicks && m.shedTicks >= m.nextShedTick {
		m.nextShedTick = m.shedTicks + min(m.shedTicks-announcementTicks, maxShedTicks)
		m.transferCount.Add(float64(m.ShedLeaders()))
	}
}

// countElapsedTicks rounds the duration of a tick, which a slow processor extends, to one or two intervals.
func (m *monitor) countElapsedTicks() int {
	if m.verdict.GetActiveCause() == CauseCPU && m.verdict.Finding.Delay >= toMilliseconds(tickInterval/2) {
		return 2
	}
	return 1
}
