// Package tiering moves a range's data to object storage and keeps it compact there. On each node it serves the ranges that the node leads.
//
// Uploads and compactions are batched into jobs, whose tables share objects. A job only proposes manifest edits; the state machine
// validates them, so a job that is stale, repeated or interrupted leaves at worst an object for the collector.
package tiering

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// Options holds the thresholds that are not cluster settings. Zero values select the defaults; simulations make them small.
type Options struct {
	// ObjectSize is the size at which an object is complete. The default is 64 MiB. The other sizes of a job derive from it.
	ObjectSize int64
	// BlockSize overrides the block size of table.ColdOptions.
	BlockSize int
	// PollInterval is the time between searches for ranges to upload. The default is 500 ms. The other intervals derive from it.
	PollInterval time.Duration
	// TransferTimeout bounds one object request with its retries. The default is one minute.
	TransferTimeout time.Duration
	// FanIn is the number of runs of equal size that are worth compacting. The default is 5.
	FanIn int
	// MaxRunCount is the number of runs above which a range is compacted whatever their sizes. The default is 13.
	MaxRunCount int
	// DisablePacking gives every range its own objects, and DisableCompaction turns automatic compaction off.
	// They gain nothing in production and exist to measure those mechanisms: see journal/packed-uploads.md and journal/cold-compaction.md.
	DisablePacking, DisableCompaction bool
	// Version1Share is the share of jobs whose tables get format version 1. See table.Writer.SetVersion1.
	Version1Share float64

	// segments is set by applyRetention.
	segments expiry.Segments
}

const (
	defaultObjectSize = 64 << 20
)

// ChooseObjectSize returns the ObjectSize for a node's memory limit. Its automatic jobs together hold up to about six objects' worth of memory.
func ChooseObjectSize(memoryLimit int64) int64 { return min(defaultObjectSize, memoryLimit/64) }

func (o Options) applyDefaults() Options {
	o.ObjectSize = cmp.Or(o.ObjectSize, defaultObjectSize)
	o.BlockSize = cmp.Or(o.BlockSize, table.ColdOptions.BlockSize)
	o.PollInterval = cmp.Or(o.PollInterval, 500*time.Millisecond)
	o.TransferTimeout = cmp.Or(o.TransferTimeout, time.Minute)
	o.FanIn = cmp.Or(o.FanIn, 5)
	o.MaxRunCount = cmp.Or(o.MaxRunCount, 13)
	return o
}

// getBatchBytes returns the input size at which a job takes no more ranges. The margin keeps the output within one object.
func (o Options) getBatchBytes() int64 { return o.ObjectSize * 3 / 4 }

// getStepBytes returns the input size at which a compaction of one range commits and continues in another job.
func (o Options) getStepBytes() int64 { return o.ObjectSize * 4 }

// service holds what uploads, compactions and repairs share.
type service struct {
	*nodeapi.Services
	options Options
	reader  *cold.Reader
	clock   *quorumclock.Clock
	metrics metrics
	buffers bufferPool
	begins  *beginGuard
}

type metrics struct {
	uploadBytes, compactionBytes, repairBytes, importBytes prometheus.Counter
	edits                                                  *prometheus.CounterVec
	compactionBacklogBytes                                 prometheus.Gauge
}

// Start registers the tiering methods and starts the upload and compaction tasks. It returns CompareHotCopies for the node.
func Start(services *nodeapi.Services, reader *cold.Reader, clock *quorumclock.Clock, options Options) func(nodeapi.View) error {
	factory := promauto.With(services.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	s := &service{Services: services, options: options.applyDefaults(), reader: reader, clock: clock, metrics: metrics{
		uploadBytes:     newCounter("tierkv_upload_bytes_total", "Bytes of objects written by uploads."),
		compactionBytes: newCounter("tierkv_cold_compaction_bytes_total", "Bytes of objects written by cold compactions."),
		repairBytes:     newCounter("tierkv_cold_repair_bytes_total", "Bytes of objects rebuilt from hot copies."),
		importBytes:     newCounter("tierkv_import_bytes_total", "Bytes of objects written by imports."),
		compactionBacklogBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tierkv_cold_compaction_backlog_bytes", Help: "Input bytes of the cold compactions that are due in the ranges that the node leads.",
		}),
		edits: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tierkv_tiering_edits_total", Help: "Uploads and compaction steps of single ranges, by outcome.",
		}, []string{"kind", "outcome"}),
	}}
	s.begins = newBeginGuard(services)
	compactions := startCompactor(s)
	uploads := startUploader(s, compactions)
	startImporter(s, uploads)
	nodeapi.RegisterRangeMethod(s.Methods, tierRange, uploads.serveTierRange)
	nodeapi.RegisterRangeMethod(s.Methods, exportRange, uploads.serveExportRange)
	nodeapi.RegisterRangeMethod(s.Methods, compactRange, compactions.serveCompactRange)
	nodeapi.RegisterNodeMethod(s.Methods, HasProtectedJob, func(epoch keyspace.GCEpoch) (bool, error) {
		return uploads.fenceGuard.hasProtectedJob(epoch) || compactions.fenceGuard.hasProtectedJob(epoch), nil
	})
	nodeapi.RegisterNodeMethod(s.Methods, ReclaimObjects, compactions.serveReclaimObjects)
	rebuilds := startRebuilder(s)
	nodeapi.RegisterNodeMethod(s.Methods, rebuildReference, rebuilds.serveRebuildReference)
	nodeapi.RegisterNodeMethod(s.Methods, hashUnverifiedCopy, rebuilds.serveHashUnverifiedCopy)
	nodeapi.RegisterRangeMethod(s.Methods, repairCorruptTable, s.serveRepairCorruptTable)
	nodeapi.RegisterRangeMethod(s.Methods, publishDamageMethod, s.servePublishDamage)
	nodeapi.RegisterRangeMethod(s.Methods, nodeapi.RebuildFromRemovedCopy, s.serveRebuildFromRemovedCopy)
	startSnapshotRepairer(s)
	return s.compareHotCopies
}

func (s *service) getTransferDeadline() time.Time {
	return s.Scheduler.Now().Add(s.options.TransferTimeout)
}
