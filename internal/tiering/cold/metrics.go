package cold

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	blockHits, blockMisses, sharedFetches                                   prometheus.Counter
	copiedBlockBytes, warmedBlockBytes, refilledBytes, cacheErrors          prometheus.Counter
	metadataFromPeers, metadataFromBucket, metadataReadBytes                prometheus.Counter
	blockCacheBytes, metadataCacheBytes, missingMetadata, liveMetadataBytes prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return metrics{
		blockHits:         newCounter("tierkv_cold_block_hits_total", "Cold blocks read from the local cache."),
		blockMisses:       newCounter("tierkv_cold_block_misses_total", "Cold blocks that a read needed from the bucket."),
		sharedFetches:     newCounter("tierkv_cold_shared_fetches_total", "Misses that joined a GET in flight."),
		copiedBlockBytes:  newCounter("tierkv_cold_copied_block_bytes_total", "Bytes of announced blocks copied from leaders."),
		warmedBlockBytes:  newCounter("tierkv_cold_warmed_block_bytes_total", "Bytes of blocks fetched for keys that a leader reads from hot tables."),
		refilledBytes:     newCounter("tierkv_cold_refilled_bytes_total", "Bytes of compaction output cached in place of recently hit input blocks."),
		cacheErrors:       newCounter("tierkv_cold_cache_errors_total", "Disk errors and damaged records in the caches."),
		metadataFromPeers: newCounter("tierkv_cold_metadata_copies_total", "Tables whose metadata was copied from another node."),
		metadataFromBucket: newCounter("tierkv_cold_metadata_downloads_total",
			"Index pages, or whole indexes of tables, read from the bucket."),
		metadataReadBytes:  newCounter("tierkv_cold_metadata_read_bytes_total", "Bytes of index pages read from disk."),
		blockCacheBytes:    newGauge("tierkv_cold_block_cache_bytes", "Disk space of cached blocks."),
		metadataCacheBytes: newGauge("tierkv_cold_metadata_cache_bytes", "Disk space of cold table metadata."),
		liveMetadataBytes:  newGauge("tierkv_cold_metadata_live_bytes", "Metadata of the local replicas' cold tables."),
		missingMetadata:    newGauge("tierkv_cold_metadata_missing_tables", "Tables whose metadata the last warming round set out to fetch."),
	}
}
