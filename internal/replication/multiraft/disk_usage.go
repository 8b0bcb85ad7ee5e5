package multiraft

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/storage/diskbudget"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func (m *Manager) measureFiles() diskbudget.Files {
	blockBytes, metadataBytes := m.GetCacheLimit()
	tableBytes := m.engine.GetAllocatedBytes() - m.engine.GetWritingBytes()
	releasedBytes := min(m.engine.GetReleasedBytes(), max(tableBytes, 0))
	files := diskbudget.Files{
		FixedBytes: m.Checkpoints.GetAllocatedBytes() + m.Ballast.GetSize(), CacheLimit: blockBytes + metadataBytes,
		TableBytes: tableBytes - releasedBytes, ReleasedBytes: releasedBytes, MemtableBytes: m.budget.memtableBytes.Load(),
		WALBytes: m.log.GetAllocatedBytes() + m.log.GetUnsyncedBytes(), ClosedWALBytes: m.log.GetClosedBytes(),
		SpareTableBytes: min(m.engine.GetDeferredBytes(), releasedBytes), SpareWALBytes: m.log.GetSpareBytes(),
		IsBallastInUse: m.Ballast.IsInUse(), SpareBallastBytes: m.Ballast.GetSpareBytes(),
	}
	if reader := m.getRangeReader(); reader != nil {
		files.CacheBytes = reader.GetAllocatedBytes()
	}
	return files
}

func (m *Manager) getAllocatedBytes() int64 {
	files := m.measureFiles()
	return files.FixedBytes + files.CacheBytes + m.log.GetAllocatedBytes() + m.engine.GetAllocatedBytes()
}

// GetCacheLimit implements nodeapi.Host.
func (m *Manager) GetCacheLimit() (blockBytes, metadataBytes int64) {
	values := &m.System.GetSystemState().Settings
	return diskbudget.ChooseCacheLimits(m.disk.GetLimit(), values.BlockCacheSize, values.MetadataCacheSize)
}

func (m *Manager) isOutOfSpace() bool {
	usage := m.disk.MeasureUsage()
	return usage.GetState() == diskbudget.OutOfSpace
}

// checkTableWrite returns the error of a full disk or a truncation, which loses nothing, and halts on any other.
func (m *Manager) checkTableWrite(operation string, err error) error {
	if errors.Is(err, vfs.ErrNoSpace) {
		m.disk.ReportShortage(diskbudget.OutOfSpace)
	} else if errors.Is(err, engine.ErrTruncated) {
		m.Logger.Error("cannot "+operation+"; keep cleaners away from the data directory", "error", err)
	} else {
		m.haltOnError(operation, err)
	}
	return err
}

// SetRetiredBytes reports the space that the files of earlier nodes in the data directory take of the limit.
func (m *Manager) SetRetiredBytes(byteCount int64) { m.budget.retiredBytes.Store(byteCount) }

// refreshDiskLimit follows the settings and the free space, and returns the size that the ballast should have.
func (m *Manager) refreshDiskLimit() (ballastBytes int64, err error) {
	totalBytes, freeBytes, err := m.FS.GetSpace()
	if err != nil {
		return 0, fmt.Errorf("read the disk's free space: %w", err)
	}
	configured := cmp.Or(m.DiskLimit, m.System.GetSystemState().Settings.DiskLimit, totalBytes)
	usableBytes := m.getAllocatedBytes() + freeBytes
	exportBytes, retiredBytes := m.lastCopies.RefreshExportBytes(), m.budget.retiredBytes.Load()
	m.disk.SetLimit(diskbudget.ChooseLimit(configured, usableBytes, retiredBytes+exportBytes))
	m.lastCopies.SetDiskLimits(lastcopy.DiskLimits{
		CountedBytes:   exportBytes,
		WithoutExports: diskbudget.ChooseLimit(configured, usableBytes+exportBytes, retiredBytes),
		WithExports:    diskbudget.ChooseLimit(configured, usableBytes, retiredBytes+max(exportBytes, 1)),
	})
	m.disk.SetCapacity(diskbudget.ChooseLimit(totalBytes, usableBytes, 0))
	usage := m.disk.MeasureUsage()
	m.log.LimitSegmentSize(max(usage.Limit/128, diskbudget.MinSegmentBytes))
	m.log.SetRecyclingLimit(usage.GetWALRecyclingLimit(m.getMaxWALBudget()))
	m.engine.SetUrgentBytes(usage.GetUrgentReleasedBytes())
	m.Checkpoints.LimitSegmentSize(max(usage.Limit/256, diskbudget.MinSegmentBytes))
	return diskbudget.ChooseBallastSize(min(configured, totalBytes)), nil
}
