package multiraft

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// An export that lacks evicted writes has a file with the manifest of those. A task reads the tables that the cluster
// does not reference, and adds the writes that differ from the cluster's values. No cycle deletes an object meanwhile.
const (
	pendingSuffix = ".pending"
	// incompleteSuffix replaces pendingSuffix if the bucket has lost one of the objects.
	incompleteSuffix = ".incomplete"

	minExportRetryDelay, maxExportRetryDelay = time.Second, time.Minute
)

// ColdSource reads what the export of evicted writes needs.
type ColdSource struct {
	// OpenManifest returns the newest entry of each key.
	OpenManifest func(manifest.Manifest) table.Iterator
	// VisitManifests calls visit with the current manifest of each range.
	VisitManifests func(visit func(manifest.Manifest)) error
}

type pendingExports struct {
	// fileMutex keeps a repeated export from replacing a file while the task completes it. It is never held for the bucket.
	fileMutex *sched.Mutex
	// comparisonMutex lets one export of a merged range at a time use the free space.
	comparisonMutex *sched.Mutex
	// byteCount is the size of LostWritesDirectory, and countedBytes what the disk limit has counted of it.
	byteCount, countedBytes atomic.Int64
	// These are the disk limit if LostWritesDirectory were empty, and if it had at least one byte.
	limitWithoutExports, limitWithExports atomic.Int64
	// blockedCount is the number of obsolete replicas that wait after a failed export.
	blockedCount atomic.Int32

	mutex  sync.Mutex
	source *ColdSource
	// isRunning is set while the task exists, and hasNewFile if it must list the directory again.
	isRunning, hasNewFile bool
}

// CompleteExports begins to add the evicted writes to the exports in LostWritesDirectory, and to all later ones.
func (m *Manager) CompleteExports(source ColdSource) {
	m.exports.mutex.Lock()
	m.exports.source = &source
	m.exports.mutex.Unlock()
	m.measureExports()
	if baseNames, err := m.listPendingExports(); err != nil || len(baseNames) > 0 {
		m.startExportTask()
	}
}

// HasPendingExport reports whether an export still needs objects that no range may reference.
func (m *Manager) HasPendingExport() bool {
	m.exports.mutex.Lock()
	defer m.exports.mutex.Unlock()
	return m.exports.isRunning
}

func (m *Manager) addPendingExport(baseName string, evicted manifest.Manifest) error {
	if len(evicted.Runs) == 0 {
		return nil
	}
	err := m.replaceExportFile(baseName+pendingSuffix, temporarySuffix, func(output io.Writer) error {
		_, err := output.Write(codec.Marshal(evicted))
		return err
	})
	if err == nil {
		m.startExportTask()
	}
	return err
}

func (m *Manager) startExportTask() {
	m.exports.mutex.Lock()
	defer m.exports.mutex.Unlock()
	if m.exports.hasNewFile = true; m.exports.source != nil && !m.exports.isRunning {
		m.exports.isRunning = true
		m.Scheduler.Go(m.runExportTask)
	}
}

func (m *Manager) runExportTask() {
	for {
		m.exports.mutex.Lock()
		isRunning, source := m.exports.hasNewFile, m.exports.source
		m.exports.isRunning, m.exports.hasNewFile = isRunning, false
		m.exports.mutex.Unlock()
		if !isRunning {
			return
		}
		for delay := minExportRetryDelay; ; delay = min(2*delay, maxExportRetryDelay) {
			err := m.completePendingExports(source)
			if err == nil {
				break
			}
			m.Logger.Warn("cannot add the evicted writes to an export; retrying", "directory", LostWritesDirectory, "error", err)
			m.Scheduler.Sleep(delay)
		}
	}
}

func (m *Manager) listPendingExports() (baseNames []string, _ error) {
	names, err := m.FS.ListDirectory(LostWritesDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if baseName, isPending := strings.CutSuffix(name, pendingSuffix); isPending {
			baseNames = append(baseNames, path.Join(LostWritesDirectory, baseName))
		}
	}
	return baseNames, err
}

func (m *Manager) completePendingExports(source *ColdSource) error {
	baseNames, err := m.listPendingExports()
	if err != nil || len(baseNames) == 0 {
		return err
	}
	manifests, isReferenced := make([]manifest.Manifest, len(baseNames)), map[manifest.ObjectID]bool{}
	for index, baseName := range baseNames {
		data, err := vfs.ReadFile(m.FS, baseName+pendingSuffix)
		if err == nil {
			err = codec.Unmarshal(data, &manifests[index])
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", baseName+pendingSuffix, err)
		}
		for reference := range manifests[index].ListReferences() {
			isReferenced[reference.Table.Object] = false
		}
	}
	err = source.VisitManifests(func(current manifest.Manifest) {
		for reference := range current.ListReferences() {
			if _, isEvicted := isReferenced[reference.Table.Object]; isEvicted {
				isReferenced[reference.Table.Object] = true
			}
		}
	})
	for index := 0; err == nil && index < len(baseNames); index++ {
		var spans []keyspace.Span
		for reference := range manifests[index].ListReferences() {
			if !isReferenced[reference.Table.Object] {
				spans = append(spans, reference.Span)
			}
		}
		err = m.completeExport(source, baseNames[index], manifests[index], keyspace.UserSpan.ListGaps(keyspace.UserSpan.ListGaps(spans)))
	}
	return err
}

// completeExport puts the evicted writes of spans before the hot ones, so that a key's last line stays its newest.
func (m *Manager) completeExport(source *ColdSource, baseName string, evicted manifest.Manifest, spans []keyspace.Span) error {
	var damage error
	var isLocked bool
	defer func() {
		if isLocked {
			m.exports.fileMutex.Unlock()
		}
	}()
	writeAll := func(output io.Writer) error {
		differences := m.newDifferenceWriter(m.newLimitedWriter(output))
		for _, span := range spans {
			if err := visitEntries(source.OpenManifest(evicted.Clip(span)), differences.addWrite); objstore.IsDamage(err) {
				damage = err
			} else if err != nil {
				return err
			}
		}
		if err := differences.flushWrites(); err != nil {
			return err
		}
		m.exports.fileMutex.Lock()
		isLocked = true
		return m.copyFile(baseName+writesSuffix, output)
	}
	if len(spans) > 0 {
		if err := m.replaceExportFile(baseName+writesSuffix, ".evicted"+temporarySuffix, writeAll); err != nil {
			return fmt.Errorf("rewrite %s: %w", baseName+writesSuffix, err)
		}
	}
	if damage != nil {
		m.Logger.Error("an export lacks evicted writes", "file", baseName+writesSuffix, "error", damage)
		return m.FS.Rename(baseName+pendingSuffix, baseName+incompleteSuffix)
	}
	return errors.Join(m.FS.Remove(baseName+pendingSuffix), m.FS.SyncDirectory(LostWritesDirectory))
}

// copyFile copies nothing if the operator has removed the file.
func (m *Manager) copyFile(name string, output io.Writer) error {
	file, err := m.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	size, err := file.GetSize()
	if err == nil {
		_, err = io.Copy(output, io.NewSectionReader(file, 0, size))
	}
	return errors.Join(err, file.Close())
}
