package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

// The operations that accompany 10,000 reports, which are 20,000 puts.
const (
	mixReportCount     = 10_000
	mixStateGetCount   = 600
	mixTieredGetCount  = 60
	mixScanCount       = 6
	mixCorrectionCount = 20
	putsPerReport      = 2
)

const (
	// putsPerGenerator is the rate that one goroutine sustains with ample idle time.
	putsPerGenerator = 75_000
	// A generator blocks, and its lag grows, at this many writes of its own or this many reads of all generators.
	maxWritesInFlight = 1 << 17
	maxReadsInFlight  = 50_000
	// maxFinalLag is how long after the window a lagging generator may still send the window's puts.
	maxFinalLag = 2 * time.Second
	// targetSampleSize leaves a wide margin above the 100,000 writes that the job must read back.
	targetSampleSize = 120_000
	// minShareSampleSize raises that total in a run with many shares.
	minShareSampleSize = 20_000
)

// load is open-loop traffic at one rate. Every operation has an intended send time that does not depend on any
// answer, and its latency is measured from that time.
type load struct {
	*job
	rate       int
	startTime  time.Time
	generators []*generator
	readSlots  chan struct{}
	// sampleProbability is the chance that an acknowledged write is read back.
	sampleProbability float64
	// window is nil during the warm-up.
	window atomic.Pointer[window]
	// running counts the generator goroutines and the reads in flight.
	running sync.WaitGroup
}

// generator sends an equal share of a load's reports.
type generator struct {
	*load
	index  int
	random *rand.Rand
	_      [64]byte // finishWrite reads the fields above on other cores.
	// sentCount is the number of puts sent since the rate last changed.
	sentCount   int64
	unsentCount int64
	writer      recordWriter

	pending pendingWrites
	// redeliveries has the late and repeated reports of an atomic run that are not due yet.
	redeliveries    []pendingWrite
	redeliveryMutex sync.Mutex

	reportWrites [putsPerReport]client.Write
	reportBuffer [putsPerReport * (maxKeySize + valueSize)]byte
}

func (j *job) newLoad(rate int) *load {
	l := &load{
		job:               j,
		rate:              rate,
		startTime:         time.Now(),
		readSlots:         make(chan struct{}, maxReadsInFlight),
		sampleProbability: targetSampleSize / (float64(rate) * j.options.Duration.Seconds()),
	}
	for index := range min(rate/putsPerGenerator+1, runtime.GOMAXPROCS(0)) {
		random := rand.New(rand.NewPCG(j.options.Seed+uint64(rate), uint64(j.checker.share.Index)<<32|uint64(index)))
		g := &generator{load: l, index: index, random: random}
		g.pending.writes = make([]pendingWrite, maxWritesInFlight+2*recordInterval)
		g.writer = j.newRecordWriter(maxWritesInFlight, g.finishWrite)
		l.generators = append(l.generators, g)
	}
	return l
}

func (l *load) startGenerators(ctx context.Context) {
	for _, g := range l.generators {
		l.running.Go(func() {
			g.unsentCount = g.generateReports(ctx, float64(l.rate), 0, l.getWindowEnd)
			g.flushWrites(ctx)
		})
	}
}

func (l *load) getElapsed() time.Duration {
	return time.Since(l.startTime)
}

// openWindow starts measuring. The generators stop when the last window ends.
func (l *load) openWindow(fault FaultKind, isLast bool) *window {
	duration, interval := l.options.Duration, time.Second
	if fault != "" {
		duration, interval = l.options.faults.WindowDuration, faultTimelineInterval
	}
	w := newWindow(l.getElapsed(), duration, interval, len(l.generators), l.options.RangeCount)
	w.fault, w.isLast = fault, isLast
	l.window.Store(w)
	return w
}

// getWindowEnd returns a time beyond any run until the last window opens.
func (l *load) getWindowEnd() time.Duration {
	if w := l.window.Load(); w != nil && w.isLast {
		return w.end
	}
	return math.MaxInt64 / 2
}

func (l *load) getCompletedCount() int64 {
	var total int64
	for _, g := range l.generators {
		total += g.pending.completedCount.Load()
	}
	return total
}

// waitUntilDrained waits for the generators to stop and every operation to complete. It returns the number of puts
// that were due before the window ended and never sent.
func (l *load) waitUntilDrained() (unsentCount int64) {
	l.running.Wait()
	for _, g := range l.generators {
		unsentCount += g.unsentCount
	}
	return unsentCount
}

// generateReports sends this generator's part of rate puts per second from start until getEnd. It returns the number of
// puts that were due by then and that it was too late to send.
func (g *generator) generateReports(ctx context.Context, rate float64, start time.Duration, getEnd func() time.Duration) (unsentCount int64) {
	putInterval := float64(time.Second) * float64(len(g.generators)) / rate
	offset := putsPerReport * float64(g.index) / float64(len(g.generators))
	for g.sentCount = 0; rate > 0 && ctx.Err() == nil; {
		intendedTime := start + time.Duration((float64(g.sentCount)+offset)*putInterval)
		lag := g.getElapsed() - intendedTime
		switch end := getEnd(); {
		case intendedTime >= end:
			return 0
		case intendedTime+lag > end+maxFinalLag:
			return int64(math.Ceil(float64(end-intendedTime) / putInterval))
		case lag < 0:
			g.recordResults()
			time.Sleep(min(intendedTime-g.getElapsed(), 100*time.Millisecond))
			continue
		}
		g.sendReport(ctx, intendedTime)
		isRead := g.sendAccompanyingOperation(ctx, intendedTime)
		if w := g.window.Load(); isRead && w != nil {
			w.recordDuration(g.index, measurementGeneratorLag, intendedTime, lag) // Reads are a random 7% sample of the reports.
		}
	}
	return 0
}

func (g *generator) sendReport(ctx context.Context, intendedTime time.Duration) {
	if g.options.IsAtomic {
		g.sendAtomicReport(ctx, intendedTime)
		return
	}
	meter := g.workload.pickReportingMeter(g.random, intendedTime)
	state := record{kind: kindState, meter: meter}
	ticket := g.checker.ledger.beginWrite(g.checker.getRegisterIndex(state))
	g.sendWrite(ctx, state, ticket, intendedTime)
	g.sendWrite(ctx, record{kindHistory, meter, uint32(ticket.version - 1)}, writeTicket{version: 1}, intendedTime)
}

// sendAccompanyingOperation draws the read or correction, if any, that goes with a report.
func (g *generator) sendAccompanyingOperation(ctx context.Context, intendedTime time.Duration) (isRead bool) {
	switch draw := g.random.IntN(mixReportCount); {
	case draw < mixStateGetCount:
		meter, isRecent := g.workload.pickQueriedMeter(g.random, intendedTime)
		g.startRead(measurementStateGet, intendedTime, func() {
			g.getAndCheck(ctx, record{kind: kindState, meter: meter})
			if w := g.window.Load(); w != nil && isRecent {
				w.recordDuration(g.index, measurementHotGet, intendedTime, g.getElapsed()-intendedTime)
			}
		})
	case draw < mixStateGetCount+mixTieredGetCount:
		reading := g.pickTieredReading()
		g.startRead(measurementTieredGet, intendedTime, func() { g.getAndCheck(ctx, reading) })
	case draw < mixStateGetCount+mixTieredGetCount+mixScanCount:
		meter := g.pickTieredReading().meter
		g.startRead(measurementScan, intendedTime, func() { g.scanAndCheck(ctx, g.store, meter) })
	case draw < mixStateGetCount+mixTieredGetCount+mixScanCount+mixCorrectionCount:
		reading := g.pickTieredReading()
		g.sendWrite(ctx, reading, g.checker.ledger.beginWrite(g.checker.getRegisterIndex(reading)), intendedTime)
		return false
	default:
		return false
	}
	return true
}

func (g *generator) pickTieredReading() record {
	share := g.checker.share
	meter := g.checker.getTieredMeter(share.getGlobalIndex(g.random.Uint32N(share.countOwned(g.checker.tieredMeterCount))))
	return record{kindTiered, meter, g.random.Uint32N(readingsPerDay)}
}

func (g *generator) sendWrite(ctx context.Context, r record, ticket writeTicket, intendedTime time.Duration) {
	g.sentCount++
	tag := g.addPending(pendingWrite{record: r, ticket: ticket, intendedTime: intendedTime, isSampled: g.random.Float64() < g.sampleProbability})
	if err := g.writer.startWrite(ctx, r, ticket.version, tag); err != nil {
		g.finishWrite(client.WriteResult{Tag: tag, Err: err})
	}
}

func (g *generator) startRead(m measurement, intendedTime time.Duration, read func()) {
	g.readSlots <- struct{}{}
	g.running.Go(func() {
		read()
		if w := g.window.Load(); w != nil {
			w.recordDuration(g.index, m, intendedTime, g.getElapsed()-intendedTime)
		}
		<-g.readSlots
	})
}
