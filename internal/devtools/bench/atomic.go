package bench

import (
	"context"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
)

const (
	// One of every deliveryOdds timely reports causes a late one, and one a repeated one, which makes each 10% of all.
	deliveryOdds = 8
	// redeliveryDelay separates such a report from the timely one, and keeps it out of that one's batch.
	redeliveryDelay = 2 * time.Second
	// stateVersionSize covers the run ID and the version of a value.
	stateVersionSize = 12
	// atomicRunMarker is the first three bytes of the values of an atomic run, which so are newer than a plain run's.
	atomicRunMarker = 0xffffff
	stateWriteIndex = 0
)

var meterGroupRule = keygroup.Rule{Prefix: jobPrefix, ComponentCount: 3}

// groupStore is a Store with key groups, whose Writers are atomicWriters.
type groupStore interface {
	GetKeyGroups() keygroup.Rules
	SetKeyGroup(ctx context.Context, rule keygroup.Rule) error
}

type atomicWriter interface {
	WriteAtomically(ctx context.Context, writes []client.Write, tag uint64) error
}

func (c *liveCluster) GetKeyGroups() keygroup.Rules { return c.keyGroups }

func (c *liveCluster) SetKeyGroup(ctx context.Context, rule keygroup.Rule) (err error) {
	if c.keyGroups, err = c.keyGroups.ApplyChange(rule); err != nil {
		return err
	}
	return grouping.ChangeRule(c.router, rule, getDeadline(ctx))
}

// newAtomicRunID returns an ID whose little-endian encoding sorts by time.
func newAtomicRunID(now time.Time) uint64 {
	return bits.ReverseBytes64(uint64(now.UnixMilli()/10)) | atomicRunMarker
}

// convertVersionOrder makes the versions of an atomic run big-endian. It is its own inverse.
func (s schema) convertVersionOrder(v version) version {
	if s.runID&atomicRunMarker != atomicRunMarker {
		return v
	}
	return version(bits.ReverseBytes32(uint32(v)))
}

func (j *job) prepareAtomicRun(ctx context.Context) error {
	store, hasGroups := j.store.(groupStore)
	if !hasGroups {
		return fmt.Errorf("%w: the store has no atomic writes", ErrInvalidOptions)
	}
	runID := newAtomicRunID(time.Now())
	j.checker.runID, j.checker.preloadRunID, j.checker.isNewestWins = runID, runID, true
	return store.SetKeyGroup(ctx, meterGroupRule)
}

// getTransientBoundary returns a key that is never one of the initial boundaries: between the meter's history and its
// state, or just after the meter if it is a key group.
func (j *job) getTransientBoundary(meter uint32) keyspace.Key {
	prefix := keyspace.Key(j.checker.appendMeterPrefix(nil, meter))
	if store, hasGroups := j.store.(groupStore); hasGroups && store.GetKeyGroups().CheckBoundary(prefix+"s") != nil {
		return keyspace.NewPrefixSpan(prefix).End
	}
	return prefix + "s"
}

// reportRole says how a write of an atomic run is delivered. It is zero for a plain write.
type reportRole uint8

const (
	roleTimely reportRole = iota + 1
	// roleOvertaking is timely, and its meter's previous report is late. roleDuplicated is timely, and is sent again.
	roleOvertaking
	roleDuplicated
	// roleRedelivered is the late or repeated report, whose state must be skipped.
	roleRedelivered
)

// sendAtomicReport sends a late or repeated report if one is due, and otherwise a new one.
func (g *generator) sendAtomicReport(ctx context.Context, intendedTime time.Duration) {
	write, isDue := g.takeRedelivery(intendedTime)
	if !isDue {
		write = g.beginTimelyReport(intendedTime)
	}
	write.intendedTime, write.isSampled = intendedTime, g.random.Float64() < putsPerReport*g.sampleProbability
	g.sentCount += putsPerReport
	history, buffer, s := write.getHistoryRecord(), g.reportBuffer[:0], g.checker.schema
	stateKey := s.appendKey(buffer, write.record)
	stateValue := s.appendValue(stateKey[len(stateKey):], write.record, write.ticket.version)
	historyKey := s.appendKey(stateValue[len(stateValue):], history)
	g.reportWrites = [putsPerReport]client.Write{
		stateWriteIndex: {Key: stateKey, Value: stateValue, Condition: client.RequireNewer(stateVersionSize)},
		{Key: historyKey, Value: s.appendValue(historyKey[len(historyKey):], history, 1)},
	}
	tag := g.addPending(write)
	if err := g.writer.Writer.(atomicWriter).WriteAtomically(ctx, g.reportWrites[:], tag); err != nil {
		g.finishWrite(client.WriteResult{Tag: tag, Err: err})
	}
}

func (w *pendingWrite) getHistoryRecord() record {
	return record{kindHistory, w.record.meter, uint32(w.ticket.version - 1)}
}

func (g *generator) beginTimelyReport(intendedTime time.Duration) pendingWrite {
	write := pendingWrite{record: record{kind: kindState, meter: g.workload.pickReportingMeter(g.random, intendedTime)}, role: roleTimely}
	ledger, registerIndex := g.checker.ledger, g.checker.getRegisterIndex(write.record)
	switch g.random.IntN(deliveryOdds) {
	case 0:
		// The late version raises no floor, and is sent only once it is below one.
		ledger.finishWrite(writeTicket{registerIndex: registerIndex, version: ledger.beginWrite(registerIndex).version}, outcomeAcknowledged)
		write.role = roleOvertaking
	case 1:
		write.role = roleDuplicated
	}
	write.ticket = ledger.beginWrite(registerIndex)
	write.ticket.floor = write.ticket.version
	return write
}

func (g *generator) takeRedelivery(intendedTime time.Duration) (write pendingWrite, isDue bool) {
	g.redeliveryMutex.Lock()
	defer g.redeliveryMutex.Unlock()
	if isDue = len(g.redeliveries) > 0 && g.redeliveries[0].intendedTime+redeliveryDelay <= intendedTime; isDue {
		write, g.redeliveries = g.redeliveries[0], g.redeliveries[1:]
	}
	return write, isDue
}

// finishAtomicReport precedes the rest of finishWrite, which treats the result as the write of the report's history.
func (g *generator) finishAtomicReport(write pendingWrite, result client.WriteResult) pendingWrite {
	if write.role != roleRedelivered {
		g.checker.ledger.finishWrite(write.ticket, classifyWriteError(result.Err))
	} else if result.Err == nil && !result.IsSkipped(stateWriteIndex) {
		g.wrongAnswers.addFailure(result.Key, fmt.Errorf("the late or repeated version %d was not skipped", write.ticket.version))
	}
	if next := write; result.Err == nil && (write.role == roleOvertaking || write.role == roleDuplicated) {
		if next.role = roleRedelivered; write.role == roleOvertaking {
			next.ticket.version--
		}
		g.redeliveryMutex.Lock()
		g.redeliveries = append(g.redeliveries, next)
		g.redeliveryMutex.Unlock()
	}
	if w := g.window.Load(); w != nil {
		w.recordPut(g.index, g.getRangeIndex(write.record.meter), write.intendedTime, g.getElapsed(), result.Err == nil)
	}
	g.pending.completedCount.Add(1)
	write.record = write.getHistoryRecord()
	return write
}

// readAllStates checks that each meter with an acknowledged report has its newest state, and returns how many the store answered.
func (j *job) readAllStates(ctx context.Context) int64 {
	// Adjacent meters share blocks, so each task reads a chunk of them in order.
	const chunkLength = 256
	j.options.printProgress("reading back the state of every meter that has reported")
	var chunkCount atomic.Uint32
	var answeredCount atomic.Int64
	var tasks sync.WaitGroup
	for range 4 * readBackConcurrency {
		tasks.Go(func() {
			for first := uint32(0); first < j.checker.meterCount && ctx.Err() == nil; {
				first = (chunkCount.Add(1) - 1) * chunkLength
				for meter := first; meter < min(first+chunkLength, j.checker.meterCount); meter++ {
					if state := (record{kind: kindState, meter: meter}); j.checker.beginRead(state).floor > 0 && j.getAndCheck(ctx, state) {
						answeredCount.Add(1)
					}
				}
			}
		})
	}
	tasks.Wait()
	return answeredCount.Load()
}
