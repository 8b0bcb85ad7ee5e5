package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/meterdata"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
)

// historyPhaseKind is a set of callers that each repeat a read without a pause.
type historyPhaseKind struct {
	interfaceName, readName string
	callerCount             int
	// selectRows returns the rows of one read of the meter.
	selectRows func(d *historyData, meter int) rowInterval
	hasPuts    bool
}

func (k historyPhaseKind) getName() string { return k.interfaceName + "-" + k.readName }

var historyPhaseKinds = []historyPhaseKind{
	{"go", "get", 8, selectReading, false},
	{"go", "day", 8, selectDay, false},
	{"go", "meter", 1, (*historyData).getMeterRows, false},
	{"grpc", "meter", 1, (*historyData).getMeterRows, false},
	{"go", "all", 1, selectAllRows, false},
	{"grpc", "all", 1, selectAllRows, false},
	{"cli", "all", 1, selectAllRows, false},
	{"go", "parallel", 128, (*historyData).getMeterRows, false},
	{"grpc", "parallel", 128, (*historyData).getMeterRows, false},
	{"go", "isolation", 128, (*historyData).getMeterRows, true},
}

// ListHistoryPhaseNames returns the names that HistoryOptions.PhaseNames accepts.
func ListHistoryPhaseNames() (names []string) {
	for _, kind := range historyPhaseKinds {
		names = append(names, kind.getName())
	}
	for _, kind := range snapshotPhaseKinds {
		names = append(names, kind.name)
	}
	return names
}

func selectAllRows(d *historyData, _ int) rowInterval { return rowInterval{0, len(d.rowHashes)} }

func selectReading(d *historyData, meter int) rowInterval {
	row := d.getMeterRows(meter).first + int(mixBits(uint64(meter))%uint64(d.readingCount))
	return rowInterval{row, row + 1}
}

func selectDay(d *historyData, meter int) rowInterval {
	first := selectReading(d, meter).first / meterdata.ReadingsPerDay * meterdata.ReadingsPerDay
	return rowInterval{first, first + meterdata.ReadingsPerDay}
}

// HistoryPhase describes one kind of read. GETs are counted by the object store, so they include hedges and background work.
type HistoryPhase struct {
	Name string `json:"name"`
	ReadCost
	RowsPerSecond float64 `json:"rows_per_second"`
	// NodeNanosecondsPerRow is the CPU time of all nodes, with that of any puts.
	NodeNanosecondsPerRow float64 `json:"node_ns_per_row"`
	// ReaderRowsPerCPUSecond is set in the phases that read a snapshot. It counts the CPU time of the reading process.
	ReaderRowsPerCPUSecond float64 `json:"reader_rows_per_cpu_second,omitempty"`
	// SentBytesPerRow is what the nodes sent to clients.
	SentBytesPerRow float64 `json:"sent_bytes_per_row"`
	// Puts has the latency of the puts beside the reads, and BaselinePuts that of the same rate just before.
	Puts         *Distribution `json:"puts,omitempty"`
	BaselinePuts *Distribution `json:"baseline_puts,omitempty"`
}

func (r *historyRun) measurePhase(ctx context.Context, kind historyPhaseKind) (phase HistoryPhase, err error) {
	phase.Name = kind.getName()
	r.options.printProgress("phase %s", phase.Name)
	// Eviction also empties the block caches.
	if err := r.store.TierSpan(ctx, keyspace.UserSpan, true); err != nil {
		return phase, err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if kind.hasPuts {
		if phase.BaselinePuts, err = r.sendPuts(ctx); err != nil {
			return phase, err
		}
		tasks.Go(func() (err error) {
			phase.Puts, err = r.sendPuts(ctx)
			return err
		})
	}
	tasks.Go(func() error { return r.saveProfile(ctx) })
	tasks.Go(func() error { return r.measureReads(ctx, kind, &phase) })
	err = tasks.Wait()
	return phase, err
}

// measureReads starts reads for the options' Duration. Gets and days end once each meter was read, so that none is cached.
func (r *historyRun) measureReads(ctx context.Context, kind historyPhaseKind, phase *HistoryPhase) error {
	statsBefore, beforeErr := s3sim.GetStats(ctx, r.objectStoreEndpoint)
	metricsBefore, startTime := r.store.GetMetrics(ctx), time.Now()
	meterCount, order := uint32(r.data.meterCount), newPermutation(uint32(r.data.meterCount), r.options.Seed)
	var readCount atomic.Uint32
	var mutex sync.Mutex
	var latencies []time.Duration
	var rowCount float64
	var callers sync.WaitGroup
	for range kind.callerCount {
		callers.Go(func() {
			for time.Since(startTime) < r.options.Duration && ctx.Err() == nil {
				index, readStartTime := readCount.Add(1)-1, time.Now()
				rows, scan := kind.selectRows(r.data, int(order.getElement(index%meterCount))), r.scans[kind.interfaceName]
				if index >= meterCount && rows.end-rows.first <= meterdata.ReadingsPerDay {
					return
				} else if rows.end-rows.first == 1 {
					scan = r.getFirstKey
				}
				if err := r.data.checkScan(ctx, scan, rows, r.wrongAnswers); err != nil {
					r.failedOperations.addFailure(r.data.appendKey(nil, rows.first), err)
					continue
				}
				mutex.Lock()
				latencies, rowCount = append(latencies, time.Since(readStartTime)), rowCount+float64(rows.end-rows.first)
				mutex.Unlock()
			}
		})
	}
	callers.Wait()
	phase.RowsPerSecond, phase.Distribution = rowCount/time.Since(startTime).Seconds(), summarizeLatencies(latencies)
	metrics := r.store.GetMetrics(ctx)
	phase.NodeNanosecondsPerRow = 1e9 * metrics.getIncrease(metricsBefore, metricCPUSeconds) / max(rowCount, 1)
	phase.SentBytesPerRow = metrics.getIncrease(metricsBefore, metricClientSocketBytes, `caller="client"`, `direction="sent"`) / max(rowCount, 1)
	statsAfter, afterErr := s3sim.GetStats(ctx, r.objectStoreEndpoint)
	phase.GetsPerRead = float64(statsAfter.Get-statsBefore.Get) / float64(max(len(latencies), 1))
	return errors.Join(beforeErr, afterErr)
}

// getFirstKey is a scanFunc that gets only start.
func (r *historyRun) getFirstKey(ctx context.Context, start, _ []byte, visit func(key, value []byte)) error {
	value, err := r.store.Get(ctx, start)
	if err == nil {
		visit(start, value)
	} else if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// sendPuts writes below the first key of the data set in an open loop, and returns the latency from each intended send time.
// It has its own connections, as an ingest service would.
func (r *historyRun) sendPuts(ctx context.Context) (*Distribution, error) {
	putClient, err := client.Connect(ctx, r.store.clientConfig)
	if err != nil {
		return nil, err
	}
	defer putClient.Close()
	latencies, startTime := make([]time.Duration, countOperations(r.options.Rate, r.options.Duration)), time.Now()
	writer := putClient.NewWriter(client.WriterOptions{Timeout: operationTimeout, OnResult: func(result client.WriteResult) {
		latencies[result.Tag] = time.Since(startTime) - getSendTime(r.options.Rate, int(result.Tag))
		if result.Err != nil {
			r.failedOperations.addFailure(nil, result.Err)
		}
	}})
	var key []byte
	reading := meterdata.NewMeter(0, r.options.Seed).GenerateReading()
	value := meterdata.Encoders[r.options.Encoding](nil, &reading)
	for index := range latencies {
		if wait := getSendTime(r.options.Rate, index) - time.Since(startTime); wait > 0 {
			time.Sleep(wait)
		}
		key = fmt.Appendf(key[:0], "l/%02d/%016x", index%putRangeCount, mixBits(uint64(index)))
		if err := writer.Put(ctx, key, value, uint64(index)); err != nil {
			return nil, err
		}
	}
	err = writer.Flush(ctx)
	return new(summarizeLatencies(latencies)), err
}

// putRangeCount ranges take the puts of sendPuts.
const putRangeCount = 60

func listPutRangeStarts() (keys []keyspace.Key) {
	for index := range putRangeCount {
		keys = append(keys, keyspace.Key(fmt.Sprintf("l/%02d", index)))
	}
	return keys
}
