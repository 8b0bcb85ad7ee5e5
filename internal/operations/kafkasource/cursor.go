package kafkasource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
)

const (
	maxCursorSize      = 8 << 20
	markerPollInterval = 100 * time.Millisecond
	// The key of a cursor is the group's name. That of a start record has this suffix too.
	startKeySuffix = "\x00start"
)

// cursorTopicSettings keep the topic small, since each start of a part reads its partition.
var cursorTopicSettings = []kmsg.CreateTopicsRequestTopicConfig{
	{Name: "cleanup.policy", Value: kmsg.StringPtr("compact")},
	{Name: "segment.bytes", Value: kmsg.StringPtr(fmt.Sprint(2 * maxCursorSize))},
	{Name: "max.message.bytes", Value: kmsg.StringPtr(fmt.Sprint(maxCursorSize))},
}

// prepareCursorTopic creates the topic if it is missing. It has one partition for each part.
func (s *Source) prepareCursorTopic(ctx context.Context, client *kgo.Client) error {
	topic, err := kafkaclient.DescribeTopic(ctx, client, s.config.CursorTopic)
	switch {
	case errors.Is(err, kerr.UnknownTopicOrPartition):
		return s.createCursorTopic(ctx, client)
	case err == nil && topic.PartitionCount != s.config.PartCount:
		return fmt.Errorf("%w: parts is %d, but the cursor topic %q has %d partitions; a cursor is valid only for its part",
			kafkaclient.ErrInvalidInput, s.config.PartCount, s.config.CursorTopic, topic.PartitionCount)
	}
	return err
}

func (s *Source) createCursorTopic(ctx context.Context, client *kgo.Client) error {
	const brokerDefault = -1
	request := kmsg.NewPtrCreateTopicsRequest()
	request.Topics = []kmsg.CreateTopicsRequestTopic{{
		Topic: s.config.CursorTopic, NumPartitions: int32(s.config.PartCount), ReplicationFactor: brokerDefault,
		Configs: cursorTopicSettings,
	}}
	response, err := request.RequestWith(ctx, client)
	if err == nil && len(response.Topics) > 0 {
		err = kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	if err != nil {
		// If another process has created it, the next attempt checks its partitions.
		return fmt.Errorf("create the cursor topic %q: %w", s.config.CursorTopic, err)
	}
	return nil
}

func (s *Source) newCursorRecord(partIndex int, key string, value []byte) *kgo.Record {
	return &kgo.Record{Topic: s.config.CursorTopic, Partition: int32(partIndex), Key: []byte(key), Value: value}
}

// loadCursor returns the part's last committed cursor, or nil. It first commits a start record through p, which
// fences all earlier producers. A read up to that record therefore misses no cursor, even from a lagging broker.
func (s *Source) loadCursor(ctx context.Context, p *producer, partIndex int) (cursor []byte, _ error) {
	if err := p.beginTransaction(ctx); err != nil {
		return nil, err
	}
	start := s.newCursorRecord(partIndex, s.dialer.GetGroup()+startKeySuffix, []byte{})
	p.addRecord(ctx, start)
	if err := p.commitTransaction(ctx); err != nil {
		return nil, err
	}
	if start.Offset < 0 {
		// A broker that answers a retry with DUPLICATE_SEQUENCE_NUMBER gives none. The read would end before any cursor.
		return nil, fmt.Errorf("the start record in the cursor topic %q has no offset", start.Topic)
	}
	reader, err := s.dialer.NewClient(
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{start.Topic: {start.Partition: kgo.NewOffset().AtStart()}}),
		// The read may be ahead of the marker that commits the start record.
		kgo.FetchMaxWait(markerPollInterval),
	)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for {
		fetches := reader.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, fmt.Errorf("read the cursor topic %q: %w", start.Topic, err)
		}
		for record := range fetches.RecordsAll() {
			if record.Offset >= start.Offset {
				return cursor, nil
			}
			if string(record.Key) == s.dialer.GetGroup() {
				cursor = record.Value
			}
		}
	}
}
