// Package kafkatest runs franz-go's in-memory Kafka cluster for tests. No binary may import it.
package kafkatest

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// Timeout bounds each wait. It is far above the expected time, because tests check answers and not speed.
const Timeout = 2 * time.Minute

// Cluster has three brokers on loopback. Only the test's own goroutine may call its methods.
type Cluster struct {
	*kfake.Cluster
	t        testing.TB
	producer *kgo.Client
}

// StartCluster serves until the test ends.
func StartCluster(t testing.TB, options ...kfake.Opt) *Cluster {
	t.Helper()
	cluster, err := kfake.NewCluster(append(options, kfake.GroupMinSessionTimeout(time.Second))...)
	testcheck.RequireNoError(t, err)
	t.Cleanup(cluster.Close)
	c := &Cluster{Cluster: cluster, t: t}
	c.producer = c.NewClient(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchMaxBytes(16<<20))
	return c
}

// NewClient returns a client that is closed with the test.
func (c *Cluster) NewClient(options ...kgo.Opt) *kgo.Client {
	c.t.Helper()
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(c.ListenAddrs()...))...)
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

// ProduceRecords writes each record to the partition that it names.
func (c *Cluster) ProduceRecords(records ...*kgo.Record) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	testcheck.RequireNoError(c.t, c.producer.ProduceSync(ctx, records...).FirstErr())
}

// VisitRecords reads the committed records of topic that precede its open transactions.
func (c *Cluster) VisitRecords(topic string, visit func(*kgo.Record)) {
	c.t.Helper()
	endOffsets := map[int32]int64{}
	for _, partition := range c.PartitionInfos(topic) {
		if partition.LastStableOffset > partition.LogStartOffset {
			endOffsets[partition.Partition] = partition.LastStableOffset
		}
	}
	reader := c.NewClient(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
	defer reader.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	for len(endOffsets) > 0 {
		fetches := reader.PollFetches(ctx)
		testcheck.RequireNoError(c.t, fetches.Err())
		for record := range fetches.RecordsAll() {
			if !record.Attrs.IsControl() {
				visit(record)
			}
			if record.Offset+1 >= endOffsets[record.Partition] {
				delete(endOffsets, record.Partition)
			}
		}
	}
}

// ReadRecords returns what VisitRecords visits.
func (c *Cluster) ReadRecords(topic string) (records []*kgo.Record) {
	c.t.Helper()
	c.VisitRecords(topic, func(record *kgo.Record) { records = append(records, record) })
	return records
}

// GetCommittedOffset returns 0 if the group has committed none.
func (c *Cluster) GetCommittedOffset(group, topic string, partitionIndex int32) int64 {
	if info := c.GroupInfo(group); info != nil {
		return info.Commits[topic][partitionIndex].Offset
	}
	return 0
}

// GetGroupLag returns the number of offsets of topic after those that group has committed.
func (c *Cluster) GetGroupLag(group, topic string) (lag int64) {
	for _, partition := range c.PartitionInfos(topic) {
		lag += partition.HighWatermark - c.GetCommittedOffset(group, topic, partition.Partition)
	}
	return lag
}

// FindHeader returns the value of the record's last header with name, or "".
func FindHeader(record *kgo.Record, name string) (value string) {
	for _, header := range record.Headers {
		if header.Key == name {
			value = string(header.Value)
		}
	}
	return value
}

// ParseHeader is FindHeader for a decimal number, which must be present.
func ParseHeader(t testing.TB, record *kgo.Record, name string) uint64 {
	number, err := strconv.ParseUint(FindHeader(record, name), 10, 64)
	if err != nil {
		t.Fatalf("header %s of the record with key %q: %v", name, record.Key, err)
	}
	return number
}
