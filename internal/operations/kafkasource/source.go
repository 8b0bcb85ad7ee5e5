// Package kafkasource publishes a change feed to a Kafka topic.
//
// Each part of the feed has one partition of the cursor topic. The processes consume that topic as a group only in
// order to divide the parts. Correctness does not depend on the group: a part's changes and its cursor commit in one
// transaction, and each new producer of a part fences the former (see producer).
package kafkasource

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Source runs once.
type Source struct {
	config           Config
	dialer           *kafkaclient.Dialer
	logger           *slog.Logger
	health           *kafkaclient.Health
	publishedChanges prometheus.Counter
	lags             *prometheus.GaugeVec

	// Run sets these before the first part starts.
	router *router.Router
	stop   context.CancelCauseFunc

	mutex sync.Mutex
	parts map[int32]runningPart
}

type runningPart struct {
	stop     context.CancelFunc
	finished chan struct{}
}

// NewSource checks config. It opens no connection.
func NewSource(
	config Config, dialer *kafkaclient.Dialer, logger *slog.Logger, metrics prometheus.Registerer,
) (*Source, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	factory := promauto.With(metrics)
	return &Source{
		config: config, dialer: dialer, logger: logger, health: kafkaclient.NewHealth(logger, metrics),
		parts: map[int32]runningPart{},
		publishedChanges: factory.NewCounter(prometheus.CounterOpts{
			Name: "tierkv_kafka_source_changes_total", Help: "Changes in committed transactions.",
		}),
		lags: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "tierkv_kafka_source_lag_seconds", Help: "For each part of this process, its lag at its last step.",
		}, []string{"part"}),
	}, nil
}

// CheckReady returns the cause of a pause.
func (s *Source) CheckReady() error { return s.health.CheckReady() }

// isFatal reports whether a retry is useless. Any other error, also an unknown one, restarts a part from its cursor.
func isFatal(err error) bool {
	switch kv.GetStatus(err) {
	case kv.StatusInvalid, kv.StatusUnauthenticated, kv.StatusDenied:
		return true
	default:
		return kafkaclient.IsFatal(err)
	}
}

// Run publishes changes until ctx ends, and then returns nil, or until a failure that no retry can cure.
func (s *Source) Run(ctx context.Context, clusterRouter *router.Router) error {
	s.router = clusterRouter
	return s.health.RunConnector(ctx, s.prepareTopics, s.publishAssignedParts)
}

func (s *Source) publishAssignedParts(ctx context.Context, stop context.CancelCauseFunc) error {
	s.stop = stop
	member, err := s.dialer.JoinGroup(
		kgo.ConsumeTopics(s.config.CursorTopic),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, assigned map[string][]int32) {
			s.startParts(ctx, assigned[s.config.CursorTopic])
		}),
		kgo.OnPartitionsRevoked(s.stopParts), kgo.OnPartitionsLost(s.stopParts),
	)
	if err != nil {
		return err
	}
	defer member.Close()
	member.PauseFetchTopics(s.config.CursorTopic)
	s.health.SetMember(member)
	s.logger.Info("the source has started", "feed", s.config.Feed, "topic", s.config.Topic, "group", s.dialer.GetGroup())
	for ctx.Err() == nil {
		member.PollFetches(ctx).EachError(func(_ string, _ int32, err error) {
			if kafkaclient.IsFatal(err) {
				stop(fmt.Errorf("join the Kafka group %q: %w", s.dialer.GetGroup(), err))
			}
		})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, part := range s.parts {
		<-part.finished
	}
	return nil
}

func (s *Source) prepareTopics(ctx context.Context) error {
	client, err := s.dialer.NewAdminClient()
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := kafkaclient.DescribeTopic(ctx, client, s.config.Topic); err != nil {
		return err
	}
	return s.prepareCursorTopic(ctx, client)
}

// getConsumerName returns the name under which `feed list` shows the lag.
func (s *Source) getConsumerName() string {
	if feedmeta.ValidateName("consumer", s.dialer.GetGroup()) != nil {
		return "kafka"
	}
	return s.dialer.GetGroup()
}

func (s *Source) startParts(ctx context.Context, partIndexes []int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range partIndexes {
		if _, isRunning := s.parts[index]; isRunning {
			continue
		}
		partContext, stop := context.WithCancel(ctx)
		part := runningPart{stop, make(chan struct{})}
		s.parts[index] = part
		p := &publisher{source: s, partIndex: int(index), label: fmt.Sprintf("%d/%d", index+1, s.config.PartCount)}
		go func() {
			defer close(part.finished)
			if err := p.run(partContext); err != nil {
				s.stop(err)
			}
		}()
	}
}

func (s *Source) stopParts(_ context.Context, _ *kgo.Client, released map[string][]int32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var stopped []runningPart
	for _, index := range released[s.config.CursorTopic] {
		if part, isRunning := s.parts[index]; isRunning {
			part.stop()
			stopped = append(stopped, part)
			delete(s.parts, index)
		}
	}
	for _, part := range stopped {
		<-part.finished
	}
}
