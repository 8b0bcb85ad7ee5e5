package kafkasink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type sinkMetrics struct {
	storedRecords, deadLetterRecords, ignoredRecords prometheus.Counter
	skippedPuts, commitFailures, truncations         prometheus.Counter
}

func (s *Sink) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "tierkv_kafka_sink_" + name, Help: help})
	}
	records := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tierkv_kafka_sink_records_total", Help: "Finished records, by result: stored, dead_letter or ignored.",
	}, []string{"result"})
	s.metrics = sinkMetrics{
		storedRecords:     records.WithLabelValues("stored"),
		deadLetterRecords: records.WithLabelValues("dead_letter"),
		ignoredRecords:    records.WithLabelValues("ignored"),
		skippedPuts:       newCounter("skipped_puts_total", "Newest-wins puts that the store has left out."),
		commitFailures:    newCounter("commit_failures_total", "Commits of offsets that failed."),
		truncations:       newCounter("truncations_total", "Times that Kafka lost records that the sink had already read."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_kafka_sink_lag_records", Help: "Offsets that are not stored yet, as of each partition's last fetch.",
	}, func() (lag float64) {
		for _, p := range s.listPartitions() {
			lag += float64(p.getLag())
		}
		return lag
	})
}
