package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/routing/router"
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
	maxGrayRate     = 5_000_000
	maxGrayDuration = 10 * time.Minute
	// grayReadRate is the rate of each kind but puts.
	grayReadRate  = 300
	grayValueSize = 100
	// grayColdValueSize gives each cold value its own block, so that its get needs the bucket.
	grayColdValueSize = 16 << 10
	grayColdRate      = 100
	grayTimeout       = 10 * time.Second
	// grayShardCount is the number of goroutines and writers that send puts. One saturates before six nodes do.
	grayShardCount = 4
)

// grayLoad is an open-loop workload in which each key is written once, with a value that follows from the key.
type grayLoad struct {
	store                          *liveCluster
	rate                           int
	wrongAnswers, failedOperations failureLog

	startTime time.Time
	// secondCount is the length of the load. Lowering it ends the load early.
	secondCount atomic.Int64
	shards      [grayShardCount]grayShard
	// others has the latencies of all kinds but puts.
	others    grayTimeline
	timelines grayTimelines
}

// grayShard has the results of the puts whose numbers are equal modulo grayShardCount.
type grayShard struct {
	timeline grayTimeline
	// isAcknowledged is indexed by the number of a put, divided by grayShardCount.
	isAcknowledged []atomic.Bool
}

func newGrayLoad(store *liveCluster, rate int) *grayLoad {
	l := &grayLoad{store: store, rate: rate, startTime: time.Now()}
	l.timelines = append(l.timelines, &l.others)
	for index := range l.shards {
		l.timelines = append(l.timelines, &l.shards[index].timeline)
	}
	return l
}

func (l *grayLoad) isAcknowledged(number int) bool {
	flags := l.shards[number%grayShardCount].isAcknowledged
	return number/grayShardCount < len(flags) && flags[number/grayShardCount].Load()
}

func getGrayKey(kind string, number int) []byte { return appendGrayKey(nil, kind, number) }

func appendGrayKey(buffer []byte, kind string, number int) []byte {
	return fmt.Appendf(buffer, "g/%03d/%s/%09d", number%grayRangeCount, kind, number)
}

func getGrayPrefix(rangeIndex int) keyspace.Key {
	return keyspace.Key(fmt.Sprintf("g/%03d/", rangeIndex))
}

func getGrayValue(key []byte, size int) []byte {
	return buildGrayValue(make([]byte, size+8), key, size)
}

// buildGrayValue reuses buffer, since the load generator's garbage collections would count as latency.
func buildGrayValue(buffer, key []byte, size int) []byte {
	random, value := rand.NewPCG(xxh3.Hash(key), 0), buffer[:0]
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

// prepareData creates the ranges, and enough cold values that none is read twice within duration.
func (l *grayLoad) prepareData(ctx context.Context, duration time.Duration) error {
	var boundaries []keyspace.Key
	for index := 1; index < grayRangeCount; index++ {
		boundaries = append(boundaries, getGrayPrefix(index))
	}
	if err := l.store.SplitAt(ctx, boundaries); err != nil {
		return err
	}
	// Placement counts as settled until a node has reported the splits.
	for status := (control.PlacementStatus{}); status.RangeCount <= grayRangeCount; {
		var err error
		status, err = router.CallRange(l.store.router, control.DescribePlacement, keyspace.SystemKey, nil, getDeadline(ctx))
		if err = errors.Join(err, sleepFor(ctx, 100*time.Millisecond)); err != nil {
			return err
		}
	}
	if err := l.store.WaitUntilBalanced(ctx); err != nil {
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

// recordResult counts the latency of a failed request too.
func (l *grayLoad) recordResult(timeline *grayTimeline, kind string, dueTime time.Time, err error) {
	if err != nil {
		l.failedOperations.addFailure([]byte(kind), err)
	}
	timeline.recordLatency(kind, int(dueTime.Sub(l.startTime)/time.Second), time.Since(dueTime))
}

// checkRead takes the result of reading a key whose write was acknowledged.
func (l *grayLoad) checkRead(kind string, dueTime time.Time, key []byte, size int, value []byte, err error) {
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	if l.recordResult(&l.others, kind, dueTime, err); err == nil && !bytes.Equal(value, getGrayValue(key, size)) {
		l.wrongAnswers.addFailure(key, fmt.Errorf("%s returned %d wrong bytes", kind, len(value)))
	}
}

func (l *grayLoad) getDueTime(number, rate int) time.Time {
	return l.startTime.Add(time.Duration(number) * time.Second / time.Duration(rate))
}

func (l *grayLoad) getSecondCount() int { return int(l.secondCount.Load()) }

// runFor returns once all requests that were due in secondCount seconds from startTime have results.
func (l *grayLoad) runFor(ctx context.Context, startTime time.Time, secondCount int, respAddresses []string) {
	l.startTime = startTime
	l.secondCount.Store(int64(secondCount))
	var running sync.WaitGroup
	for index := range l.shards {
		l.shards[index].isAcknowledged = make([]atomic.Bool, secondCount*l.rate/grayShardCount+1)
		running.Go(func() { l.sendPuts(ctx, index) })
	}
	startCallers := func(rate int, call func(ctx context.Context, number int, dueTime time.Time)) {
		running.Go(func() {
			for number := 0; number < l.getSecondCount()*rate && ctx.Err() == nil; number++ {
				time.Sleep(time.Until(l.getDueTime(number, rate)))
				running.Go(func() {
					callContext, cancel := context.WithTimeout(ctx, grayTimeout)
					defer cancel()
					call(callContext, number, l.getDueTime(number, rate))
				})
			}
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
	running.Wait()
	for index := range pools {
		pools[index].closeConnections()
	}
}

func (l *grayLoad) sendPuts(ctx context.Context, shardIndex int) {
	shard := &l.shards[shardIndex]
	writer := l.store.NewWriter(client.WriterOptions{OnResult: func(result client.WriteResult) {
		l.recordResult(&shard.timeline, grayPut, l.getDueTime(int(result.Tag), l.rate), result.Err)
		shard.isAcknowledged[result.Tag/grayShardCount].Store(result.Err == nil)
	}})
	var key, value []byte
	for number := shardIndex; number < l.getSecondCount()*l.rate && ctx.Err() == nil; number += grayShardCount {
		key = appendGrayKey(key[:0], grayPut, number)
		value = buildGrayValue(value, key, grayValueSize)
		dueTime := l.getDueTime(number, l.rate)
		time.Sleep(time.Until(dueTime))
		if err := writer.Put(ctx, key, value, uint64(number)); err != nil {
			l.recordResult(&shard.timeline, grayPut, dueTime, err)
		}
	}
	_ = writer.Flush(ctx) // Each failed put is already recorded.
}

// getHotValue reads the latest acknowledged put of a random range. That of all ranges would avoid a slow leader.
func (l *grayLoad) getHotValue(ctx context.Context, readNumber int, dueTime time.Time) {
	number := readNumber*l.rate/grayReadRate - rand.IntN(grayRangeCount)
	for number >= 0 && !l.isAcknowledged(number) {
		number -= grayRangeCount
	}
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
	if l.recordResult(&l.others, grayRESPSet, dueTime, err); err == nil {
		startTime := time.Now()
		value, err := reader.executeCommand(ctx, []byte("GET"), key)
		l.checkRead(grayRESPGet, startTime, key, grayValueSize, value, err)
	}
}

// readPutsBack checks that every acknowledged put is stored.
func (l *grayLoad) readPutsBack(ctx context.Context) {
	const scannerCount = 12
	var scanners sync.WaitGroup
	for scannerIndex := range scannerCount {
		scanners.Go(func() {
			for rangeIndex := scannerIndex; rangeIndex < grayRangeCount; rangeIndex += scannerCount {
				l.readRangeBack(ctx, rangeIndex)
			}
		})
	}
	scanners.Wait()
}

func (l *grayLoad) readRangeBack(ctx context.Context, rangeIndex int) {
	isStored := map[string]bool{}
	prefix := []byte(getGrayPrefix(rangeIndex) + grayPut)
	for entry, err := range l.store.Scan(ctx, client.ScanOptions{Prefix: prefix}) {
		if err != nil {
			l.failedOperations.addFailure(prefix, err)
			return
		}
		isStored[string(entry.Key)] = bytes.Equal(entry.Value, getGrayValue(entry.Key, grayValueSize))
	}
	for number := rangeIndex; number < grayShardCount*len(l.shards[0].isAcknowledged); number += grayRangeCount {
		if key := getGrayKey(grayPut, number); l.isAcknowledged(number) && !isStored[string(key)] {
			l.wrongAnswers.addFailure(key, errors.New("the acknowledged value is missing or wrong"))
		}
	}
}

func (l *grayLoad) addFailures(total *Failures) {
	count, examples := l.wrongAnswers.getFailures()
	total.WrongAnswerCount, total.WrongAnswerExamples = total.WrongAnswerCount+count, append(total.WrongAnswerExamples, examples...)
	count, examples = l.failedOperations.getFailures()
	total.ErrorCount, total.ErrorExamples = total.ErrorCount+count, append(total.ErrorExamples, examples...)
}
