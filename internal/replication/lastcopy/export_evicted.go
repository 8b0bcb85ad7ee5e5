package lastcopy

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
	// fileMutex keeps a repeated export from replacing a file while the task completes it. It is never held for the
	// bucket.
	fileMutex *sched.Mutex
	// comparisonMutex lets one export of a merged range at a time use the free space.
	comparisonMutex *sched.Mutex
	// byteCount is the size of LostWritesDirectory.
	byteCount atomic.Int64
	limits    atomic.Pointer[DiskLimits]
	// blockedCount is the number of obsolete replicas that wait after a failed export.
	blockedCount atomic.Int32

	mutex  sync.Mutex
	source *ColdSource
	// isRunning is set while the task exists, and hasNewFile if it must list the directory again.
	isRunning, hasNewFile bool
}

// CompleteExports begins to add the evicted writes to the exports in LostWritesDirectory, and to all later ones.
func (k *Keeper) CompleteExports(source ColdSource) {
	k.exports.mutex.Lock()
	k.exports.source = &source
	k.exports.mutex.Unlock()
	k.measureExports()
	if baseNames, err := k.listPendingExports(); err != nil || len(baseNames) > 0 {
		k.startExportTask()
	}
}

// hasPendingExport reports whether an export still needs objects that no range may reference.
func (k *Keeper) hasPendingExport() bool {
	k.exports.mutex.Lock()
	defer k.exports.mutex.Unlock()
	return k.exports.isRunning
}

func (k *Keeper) addPendingExport(baseName string, evicted manifest.Manifest) error {
	if len(evicted.Runs) == 0 {
		return nil
	}
	err := k.replaceExportFile(baseName+pendingSuffix, temporarySuffix, func(output io.Writer) error {
		_, err := output.Write(codec.Marshal(evicted))
		return err
	})
	if err == nil {
		k.startExportTask()
	}
	return err
}

func (k *Keeper) startExportTask() {
	k.exports.mutex.Lock()
	defer k.exports.mutex.Unlock()
	if k.exports.hasNewFile = true; k.exports.source != nil && !k.exports.isRunning {
		k.exports.isRunning = true
		k.Scheduler.Go(k.runExportTask)
	}
}

func (k *Keeper) runExportTask() {
	for {
		k.exports.mutex.Lock()
		isRunning, source := k.exports.hasNewFile, k.exports.source
		k.exports.isRunning, k.exports.hasNewFile = isRunning, false
		k.exports.mutex.Unlock()
		if !isRunning {
			return
		}
		for delay := minExportRetryDelay; ; delay = min(2*delay, maxExportRetryDelay) {
			err := k.completePendingExports(source)
			if err == nil {
				break
			}
			k.Logger.Warn("cannot add the evicted writes to an export; retrying",
				"directory", LostWritesDirectory, "error", err)
			k.Scheduler.Sleep(delay)
		}
	}
}

func (k *Keeper) listPendingExports() (baseNames []string, _ error) {
	names, err := k.FS.ListDirectory(LostWritesDirectory)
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

func (k *Keeper) completePendingExports(source *ColdSource) error {
	baseNames, err := k.listPendingExports()
	if err != nil || len(baseNames) == 0 {
		return err
	}
	manifests, isReferenced := make([]manifest.Manifest, len(baseNames)), map[manifest.ObjectID]bool{}
	for index, baseName := range baseNames {
		data, err := vfs.ReadFile(k.FS, baseName+pendingSuffix)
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
		joinedSpans := keyspace.UserSpan.ListGaps(keyspace.UserSpan.ListGaps(spans))
		err = k.completeExport(source, baseNames[index], manifests[index], joinedSpans)
	}
	return err
}

// completeExport puts the evicted writes of spans before the hot ones, so that a key's last line stays its newest.
func (k *Keeper) completeExport(
	source *ColdSource, baseName string, evicted manifest.Manifest, spans []keyspace.Span,
) error {
	var damage error
	var isLocked bool
	defer func() {
		if isLocked {
			k.exports.fileMutex.Unlock()
		}
	}()
	writeAll := func(output io.Writer) error {
		differences := k.newDifferenceWriter(k.newLimitedWriter(output))
		for _, span := range spans {
			err := visitEntries(source.OpenManifest(evicted.Clip(span)), differences.addWrite)
			if objstore.IsDamage(err) {
				damage = err
			} else if err != nil {
				return err
			}
		}
		if err := differences.flushWrites(); err != nil {
			return err
		}
		k.exports.fileMutex.Lock()
		isLocked = true
		return k.copyFile(baseName+writesSuffix, output)
	}
	if len(spans) > 0 {
		if err := k.replaceExportFile(baseName+writesSuffix, ".evicted"+temporarySuffix, writeAll); err != nil {
			return fmt.Errorf("rewrite %s: %w", baseName+writesSuffix, err)
		}
	}
	if damage != nil {
		k.Logger.Error("an export lacks evicted writes", "file", baseName+writesSuffix, "error", damage)
		return k.FS.Rename(baseName+pendingSuffix, baseName+incompleteSuffix)
	}
	return errors.Join(k.FS.Remove(baseName+pendingSuffix), k.FS.SyncDirectory(LostWritesDirectory))
}

// copyFile copies nothing if the operator has removed the file.
func (k *Keeper) copyFile(name string, output io.Writer) error {
	file, err := k.FS.Open(name)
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
