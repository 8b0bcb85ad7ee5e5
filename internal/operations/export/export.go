// Package export writes the rows of a named snapshot as files.
//
// The snapshot and the options determine the partitions, so processes share nothing but the destination. A partition's
// record follows its files, and the manifest follows all records. Every write is atomic, and all processes of one plan
// write the same bytes under each name. So a write may be repeated or late, and nothing needs to be deleted.
package export

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Spark and Arrow skip the names that start with an underscore when they read a directory.
const (
	ManifestName      = "_manifest.json"
	progressDirectory = "_progress"
	filePrefix        = "part-"
	recordConcurrency = 64
)

// Destination has the methods of backup.Location that an export needs. The root directory is "".
// It cannot delete: a deletion that is delayed, or whose process is paused, would remove a file of the complete export.
type Destination interface {
	ListFiles(directory string) (map[string]int64, error)
	GetFileSizes(directory string, names []string) (map[string]int64, error)
	ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error)
	WriteFile(name string, data []byte) error
	CreateFile(name string, data []byte) error
}

// Options describes an export, and one process's part of it.
type Options struct {
	Destination Destination
	Encoding    rowformat.Options
	Query       snapshotmeta.Query
	// A file ends soon after FileSize bytes.
	FileSize int64
	// The process writes the partitions whose index modulo PartCount is PartIndex.
	PartIndex, PartCount int
	Concurrency          int
}

// File describes a data file. Checksum is its CRC-32C in hexadecimal.
type File struct {
	Name     string `json:"name"`
	RowCount int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"crc32c"`
}

// Manifest lists the files of a complete export, in key order.
type Manifest struct {
	Snapshot   string    `json:"snapshot"`
	SnapshotID string    `json:"snapshot_id"`
	ClusterID  string    `json:"cluster_id"`
	Time       time.Time `json:"time"`
	rowformat.Options
	RowCount int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Files    []File `json:"files"`
}

// Progress counts the work of one part, with that of its earlier runs.
type Progress struct {
	PartitionCount        int   `json:"partitions"`
	DonePartitionCount    int   `json:"done_partitions"`
	ResumedPartitionCount int   `json:"resumed_partitions"`
	FileCount             int64 `json:"files"`
	RowCount              int64 `json:"rows"`
	Bytes                 int64 `json:"bytes"`
}

// Report is the result of a part.
type Report struct {
	Progress
	// IsComplete is set if all parts have finished, and the manifest is stored.
	IsComplete bool `json:"complete"`
}

// Exporter runs one part once.
type Exporter struct {
	scheduler sched.Scheduler
	source    Source
	options   Options
	plan      plan
	// failure is the first error, which ends all partitions.
	failure atomic.Pointer[error]

	partitionCount, doneCount, resumedCount, fileCount, rowCount, byteCount atomic.Int64
}

// NewExporter requires valid options.
func NewExporter(scheduler sched.Scheduler, options Options) *Exporter {
	return &Exporter{scheduler: scheduler, options: options}
}

// GetProgress may be called during RunExport.
func (e *Exporter) GetProgress() Progress {
	return Progress{
		PartitionCount: int(e.partitionCount.Load()), DonePartitionCount: int(e.doneCount.Load()), ResumedPartitionCount: int(e.resumedCount.Load()),
		FileCount: e.fileCount.Load(), RowCount: e.rowCount.Load(), Bytes: e.byteCount.Load(),
	}
}

// CancelExport makes RunExport return cause, unless it has already failed.
func (e *Exporter) CancelExport(cause error) { e.failure.CompareAndSwap(nil, &cause) }

func (e *Exporter) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// RunExport writes the part's unfinished partitions, and then the manifest if no other part has any.
func (e *Exporter) RunExport(source Source) (report Report, err error) {
	e.source = source
	if e.plan, err = createPlan(e.source, e.options); err != nil {
		return report, err
	}
	if err := e.claimDestination(); err != nil {
		return report, err
	}
	var indexes []int
	for index := e.options.PartIndex; index < len(e.plan.partitions); index += e.options.PartCount {
		indexes = append(indexes, index)
	}
	e.partitionCount.Store(int64(len(indexes)))
	records, err := e.readFinishedPartitions(indexes)
	if err != nil {
		return report, err
	}
	_ = sched.RunParallel(e.scheduler, len(indexes), e.options.Concurrency, func(i int) error {
		if records[i] != nil {
			e.countResumed(records[i])
		} else if e.getFailure() != nil {
			return nil
		} else if err := e.writePartition(indexes[i]); err != nil {
			e.CancelExport(err)
			return nil
		}
		e.doneCount.Add(1)
		return nil
	})
	if err = e.getFailure(); err == nil {
		report.IsComplete, err = e.writeManifest()
	}
	report.Progress = e.GetProgress()
	return report, err
}

func (e *Exporter) countResumed(record *progressRecord) {
	e.resumedCount.Add(1)
	for _, file := range record.Files {
		e.fileCount.Add(1)
		e.rowCount.Add(file.RowCount)
		e.byteCount.Add(file.Bytes)
	}
}

// readFinishedPartitions returns nil for each partition that must be written. One that the listing omits is written again.
func (e *Exporter) readFinishedPartitions(indexes []int) ([]*progressRecord, error) {
	recordSizes, err := e.options.Destination.ListFiles(progressDirectory)
	if err != nil {
		return nil, err
	}
	records := make([]*progressRecord, len(indexes))
	return records, sched.RunParallel(e.scheduler, len(indexes), recordConcurrency, func(i int) (err error) {
		if recordSizes[getRecordName(indexes[i])] > 0 {
			records[i], err = e.readPartition(indexes[i])
		}
		if errors.Is(err, errNoRecord) || objstore.IsDamage(err) {
			return nil
		}
		return err
	})
}

// collectFiles returns the files of all partitions, unless another part has not finished. It follows this part's last
// write and uses no listing, so the last part to finish finds all records.
func (e *Exporter) collectFiles() (files []File, isComplete bool, _ error) {
	records := make([]*progressRecord, len(e.plan.partitions))
	var isUnfinished atomic.Bool
	err := sched.RunParallel(e.scheduler, len(records), recordConcurrency, func(index int) (err error) {
		partIndex := index % e.options.PartCount
		if err := e.getFailure(); err != nil || isUnfinished.Load() && partIndex != e.options.PartIndex {
			return err
		}
		records[index], err = e.readPartition(index)
		if isAbsent := errors.Is(err, errNoRecord); isAbsent && partIndex != e.options.PartIndex {
			isUnfinished.Store(true)
			return nil
		} else if isAbsent || objstore.IsDamage(err) {
			err = fmt.Errorf("partition %d was finished, but is damaged: %s; run the export again with --part %d/%d", index, err.Error(), partIndex+1, e.options.PartCount)
		}
		if err != nil {
			e.CancelExport(err)
		}
		return err
	})
	if err != nil || isUnfinished.Load() {
		return nil, false, err
	}
	for _, record := range records {
		files = append(files, record.Files...)
	}
	return files, true, nil
}

// checkNoOtherFiles fails for a data file that is none of files, whose rows a query of the directory would also return.
func (e *Exporter) checkNoOtherFiles(files []File) error {
	fileSizes, err := e.options.Destination.ListFiles("")
	if err != nil {
		return err
	}
	for _, file := range files {
		delete(fileSizes, file.Name)
	}
	for name := range fileSizes {
		if !strings.HasPrefix(name, filePrefix) {
			continue
		} else if size, err := e.findFile("", name); err != nil {
			return err
		} else if size >= 0 {
			return kv.NewError(kv.StatusInvalid, "the file %.200q is not of this export; remove it, and run the export again", name)
		}
	}
	return nil
}

func (e *Exporter) writeManifest() (isComplete bool, _ error) {
	files, isComplete, err := e.collectFiles()
	if !isComplete {
		return false, err
	}
	if len(files) == 0 {
		// A query of a directory without files would fail, instead of finding no rows.
		file, err := e.newFileWriter().storeFile(e.getFileName(0, 0))
		if files = append(files, file); err != nil {
			return false, err
		}
	}
	if err = e.checkNoOtherFiles(files); err == nil {
		err = e.writeFile(ManifestName, encodeJSON(e.newManifest(files)))
	}
	return err == nil, err
}

func (e *Exporter) newManifest(files []File) Manifest {
	descriptor := e.source.GetDescriptor()
	manifest := Manifest{
		Snapshot: descriptor.Name, SnapshotID: descriptor.ID.String(), ClusterID: descriptor.ClusterID.String(),
		Time: time.Unix(0, descriptor.CreateTime).UTC(), Options: e.options.Encoding, Files: files,
	}
	for _, file := range files {
		manifest.RowCount, manifest.Bytes = manifest.RowCount+file.RowCount, manifest.Bytes+file.Bytes
	}
	return manifest
}
