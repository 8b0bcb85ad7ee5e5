package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// The kinds of request. Each has its own keys in every range.
const (
	grayPut     = "put"
	grayGet     = "hot get"
	grayColdGet = "cold get"
	grayRESPSet = "RESP set"
	grayRESPGet = "RESP get"
)

var grayKinds = []string{grayPut, grayGet, grayColdGet, grayRESPSet, grayRESPGet}

const (
	maxGrayRate = 5_000_000
	// grayReadRate is the rate of each kind but puts.
	grayReadRate  = 300
	grayValueSize = 100
	// grayColdValueSize gives each cold value its own block, so that its get needs the bucket.
	grayColdValueSize = 16 << 10
	grayColdRate      = 100
	grayTimeout       = 10 * time.Second
)

// grayLoad is an open-loop workload in which each key is written once, with a value that follows from the key.
type grayLoad struct {
	store                          *liveCluster
	rate                           int
	wrongAnswers, failedOperations failureLog

	mutex   sync.Mutex
	windows []*grayWindow
	// isAcknowledged is indexed by the number of a put, and lastAcknowledged is the latest such number.
	isAcknowledged   []bool
	lastAcknowledged int
}

// grayWindow holds the latencies of the requests that were due in one interval.
type grayWindow struct {
	startTime, endTime time.Time
	latencies          map[string]histogram
}

func newGrayLoad(store *liveCluster, rate int) *grayLoad {
	return &grayLoad{store: store, rate: rate, lastAcknowledged: -1}
}

func getGrayKey(kind string, number int) []byte {
	return fmt.Appendf(nil, "%s%s/%09d", getGrayPrefix(number%grayRangeCount), kind, number)
}

func getGrayPrefix(rangeIndex int) keyspace.Key {
	return keyspace.Key(fmt.Sprintf("g/%03d/", rangeIndex))
}

func getGrayValue(key []byte, size int) []byte {
	var seed [32]byte
	copy(seed[:], key)
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return value
}

// prepareData creates the ranges, and enough cold values that none is read twice within duration.
func (l *grayLoad) prepareData(ctx context.Context, duration time.Duration) error {
	var boundaries []keyspace.Key
	for index := 1; index < grayRangeCount; index++ {
		boundaries = append(boundaries, getGrayPrefix(index))
	}
	if err := errors.Join(l.store.SplitAt(ctx, boundaries), l.store.WaitUntilBalanced(ctx)); err != nil {
		return err
	}
	writer := l.store.NewWriter(client.WriterOptions{})
	for number := range int(duration.Seconds()+1) * grayColdRate {
		key := getGrayKey(grayColdGet, number)
		if err := writer.Put(ctx, key, getGrayValue(key, grayColdValueSize), 0); err != nil {
			return err
		}
	}
	return errors.Join(writer.Flush(ctx), l.store.TierSpan(ctx, keyspace.UserSpan, true))
}

func (l *grayLoad) addWindow(endTime time.Time, duration time.Duration) *grayWindow {
	w := &grayWindow{startTime: endTime.Add(-duration), endTime: endTime, latencies: map[string]histogram{}}
	for _, kind := range grayKinds {
		w.latencies[kind] = newHistogram()
	}
	l.windows = append(l.windows, w)
	return w
}

func (w *grayWindow) summarizeP99() map[string]float64 {
	p99 := map[string]float64{}
	for kind, latencies := range w.latencies {
		p99[kind] = latencies.getMilliseconds(99)
	}
	return p99
}

// recordResult counts the latency of a failed request too.
func (l *grayLoad) recordResult(kind string, dueTime time.Time, err error) {
	if err != nil {
		l.failedOperations.addFailure([]byte(kind), err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, w := range l.windows {
		if !dueTime.Before(w.startTime) && dueTime.Before(w.endTime) {
			w.latencies[kind].recordDuration(time.Since(dueTime))
		}
	}
}

// checkRead takes the result of reading a key whose write was acknowledged.
func (l *grayLoad) checkRead(kind string, dueTime time.Time, key []byte, size int, value []byte, err error) {
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	if l.recordResult(kind, dueTime, err); err == nil && !bytes.Equal(value, getGrayValue(key, size)) {
		l.wrongAnswers.addFailure(key, fmt.Errorf("%s returned %d wrong bytes", kind, len(value)))
	}
}

// runUntil returns once all requests that were due before endTime have results.
func (l *grayLoad) runUntil(ctx context.Context, endTime time.Time, respAddresses []string) {
	startTime := time.Now()
	getDueTime := func(number, rate int) time.Time {
		return startTime.Add(time.Duration(number) * time.Second / time.Duration(rate))
	}
	runAtRate := func(rate int, run func(number int)) {
		for number := 0; getDueTime(number, rate).Before(endTime) && ctx.Err() == nil; number++ {
			time.Sleep(time.Until(getDueTime(number, rate)))
			run(number)
		}
	}
	var running sync.WaitGroup
	startCallers := func(rate int, call func(ctx context.Context, number int, dueTime time.Time)) {
		running.Go(func() {
			runAtRate(rate, func(number int) {
				running.Go(func() {
					callContext, cancel := context.WithTimeout(ctx, grayTimeout)
					defer cancel()
					call(callContext, number, getDueTime(number, rate))
				})
			})
		})
	}
	pools := make([]respPool, len(respAddresses))
	for index := range pools {
		pools[index].address = respAddresses[index]
	}
	startCallers(grayReadRate, l.getHotValue)
	startCallers(grayColdRate, l.getColdValue)
	startCallers(grayReadRate, func(ctx context.Context, number int, dueTime time.Time) {
		l.setAndGet(ctx, &pools[number%len(pools)], &pools[(number+1)%len(pools)], number, dueTime)
	})

	l.isAcknowledged = make([]bool, int(endTime.Sub(startTime).Seconds()+1)*l.rate)
	writer := l.store.NewWriter(client.WriterOptions{OnResult: func(result client.WriteResult) {
		l.recordResult(grayPut, getDueTime(int(result.Tag), l.rate), result.Err)
		if result.Err == nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.isAcknowledged[result.Tag], l.lastAcknowledged = true, int(result.Tag)
		}
	}})
	runAtRate(l.rate, func(number int) {
		key := getGrayKey(grayPut, number)
		if err := writer.Put(ctx, key, getGrayValue(key, grayValueSize), uint64(number)); err != nil {
			l.recordResult(grayPut, getDueTime(number, l.rate), err)
		}
	})
	_ = writer.Flush(ctx) // Each failed put is already recorded.
	running.Wait()
	for index := range pools {
		pools[index].closeConnections()
	}
}

func (l *grayLoad) getHotValue(ctx context.Context, _ int, dueTime time.Time) {
	l.mutex.Lock()
	number := l.lastAcknowledged
	l.mutex.Unlock()
	if number >= 0 {
		key := getGrayKey(grayPut, number)
		value, err := l.store.Get(ctx, key)
		l.checkRead(grayGet, dueTime, key, grayValueSize, value, err)
	}
}

func (l *grayLoad) getColdValue(ctx context.Context, number int, dueTime time.Time) {
	key := getGrayKey(grayColdGet, number)
	value, err := l.store.Get(ctx, key)
	l.checkRead(grayColdGet, dueTime, key, grayColdValueSize, value, err)
}

// setAndGet writes through one node and reads through another.
func (l *grayLoad) setAndGet(ctx context.Context, writer, reader *respPool, number int, dueTime time.Time) {
	// A random range pairs every node with every leader.
	key := getGrayKey(grayRESPSet, number*grayRangeCount+rand.IntN(grayRangeCount))
	_, err := writer.executeCommand(ctx, []byte("SET"), key, getGrayValue(key, grayValueSize))
	if l.recordResult(grayRESPSet, dueTime, err); err == nil {
		startTime := time.Now()
		value, err := reader.executeCommand(ctx, []byte("GET"), key)
		l.checkRead(grayRESPGet, startTime, key, grayValueSize, value, err)
	}
}

// readPutsBack checks that every acknowledged put is stored.
func (l *grayLoad) readPutsBack(ctx context.Context) {
	for rangeIndex := range grayRangeCount {
		isStored := map[string]bool{}
		prefix := []byte(getGrayPrefix(rangeIndex) + grayPut)
		for entry, err := range l.store.Scan(ctx, client.ScanOptions{Prefix: prefix}) {
			if err != nil {
				l.failedOperations.addFailure(prefix, err)
				return
			}
			isStored[string(entry.Key)] = bytes.Equal(entry.Value, getGrayValue(entry.Key, grayValueSize))
		}
		for number := rangeIndex; number < len(l.isAcknowledged); number += grayRangeCount {
			if key := getGrayKey(grayPut, number); l.isAcknowledged[number] && !isStored[string(key)] {
				l.wrongAnswers.addFailure(key, errors.New("the acknowledged value is missing or wrong"))
			}
		}
	}
}

func (l *grayLoad) addFailures(total *Failures) {
	count, examples := l.wrongAnswers.getFailures()
	total.WrongAnswerCount, total.WrongAnswerExamples = total.WrongAnswerCount+count, append(total.WrongAnswerExamples, examples...)
	count, examples = l.failedOperations.getFailures()
	total.ErrorCount, total.ErrorExamples = total.ErrorCount+count, append(total.ErrorExamples, examples...)
}
